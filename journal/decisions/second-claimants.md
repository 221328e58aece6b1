# A server is the process that its peers reach

Status: current.

## The problem

A trial of the user documents copied a set's six folders, and started each copy with the unchanged volume file and `--listen`. Within 12 s all six *live* servers were
"older than its peers remember", and only a salvage brought the volume back.

Each copy had its server's credential, and greeted the live peers. It was found old, repaired itself from them, and came out with one more rebuild. The peers remembered
that history, which the live server lacked. Every step was right for a disk that has been put back. Nothing asked whether the greeter was the server that everybody else calls.

## The options

Only the last was built. The others fell to the case beside them.

| Option | Why not |
|---|---|
| Peers ignore a new run while the old one still answers | Copies that start while the live servers are down are believed, and a backup is taken just then |
| Peers believe only answers to their own greetings | A restarted server opens no session for 2 s, so its peers could not greet it in that time. But it may vote after those 2 s because every running peer has had the time to accuse it. If they answer it all the same, the copy repairs itself, and the backup is gone |
| A server calls its own address, and checks that it arrives | Fails behind a NAT that does not turn such calls round. Worse, it passes on a restored machine that resolves the live one's name to itself |
| Compare the caller's IP address with the description | Wrong for any machine with two interfaces |
| **A server opens no session until another server has called it** | Chosen |

Nodes only call the addresses in the description, so being called is the proof. Six servers that start together would all wait, so a waiting server still makes its
handshakes, and holds each connection for a second before it gives up. A copy's handshake confirms a live server, which is true, and nothing confirms the copy.

The rule lies in `cluster/claim.rs`. It adds no message, and changes nothing that the simulator or the models cover. Peers call again every 200 ms, well within the 2 s that a starting
server waits anyway. The cost is that a server which no peer can call takes no part, where it used to vote on the strength of its own calls.
It does not stop two processes that have each been at the address in turn, as when an address is moved from a machine that keeps running.

So that the usual mistake gets an error and not a wait, a server with `--listen` first calls its own address. If another process answers as that server, it exits before it opens its store.

## Opening a backup

`sixfold backup open` reads each folder's identity, and starts a cluster on loopback with **a new authority**. Editing the live volume file would have been less work,
but one address left unedited would let the copies' garbage collection finish transactions on a live set. With another authority no handshake can succeed, and the command needs no key.
The price is that the copies cannot check [each other's signed histories](../bugs/security/lying-server.md), so folders from different moments are not stopped as old.

It copies the folders by default, because a server replays, migrates and repairs what it is given. `--in-place` is for folders that are copies already.

## The tests

`tests/cluster/backups.rs` starts copies beside live servers and ahead of them, opens backups of one and two sets, and compares the folders' checksums.
