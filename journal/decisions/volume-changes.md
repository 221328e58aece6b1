# Commands that check first, and can be run again

Status: current.

Commands that check first, ask, and can be run again.

## The problem

With three servers of a set down, `volume replace` revoked the server, found that too few others could hear of it, and failed
without making the new credential. Doing that for all three left a set that could never again have four servers. And
`credential revoke` of a live server made a set with one server down read-only, without a word.

Each command wrote first and looked afterwards. We went through them all.

| Command | What was wrong | Now |
|---|---|---|
| `volume create` | Once the authority's key was written, a second try refused the folder. | The description waits among the credentials until one rename finishes the volume. While it is there, a new try starts afresh. |
| `volume replace` | As above. It also revoked only the credential with the usual name, and failed if another set was down. | It asks unless the other five are up and level, revokes every credential of that server, and needs only its own set. |
| `volume add-set` | After the file was written, a second try failed on the addresses, and the credentials were never made. | A waiting set with these addresses is finished. |
| `volume open` | A second try failed, saying that every set was open. | It hands the description to the servers, and succeeds. |
| `credential issue` | A second try failed. A server could be given two good credentials. | A good credential of that name and role is kept. A second one for a server is refused. |
| `credential revoke` | As above. | It asks if a set would lose its fifth level server, or too few would hear. |
| Any that writes a credential | A kill could leave a draft: a working credential that nothing listed. | The next command removes drafts. |
| `evict` | It turned the client out of the servers that answered, and then said that they were too few. | It counts first. |
| `dev up` | A failure left what it had started, if anything else was running. A kill could leave a server with no pid file. | It stops just what it started, and each child writes its own pid. |

## Asking, and not refusing

A plain refusal was the first idea, and is wrong twice. A stolen credential must be revoked although a set is down. And when three
machines have died and their disks have not, `volume replace` is the only way to bring those disks back. So a command names each
risk and asks on a terminal. Elsewhere it refuses and names `--force`, since a script must not hang.

A forced `replace` makes the new credential even if fewer than four servers have heard that the old one is revoked. The operator
then vouches that the old machine stays off. A forced `revoke` or `add-set` still exits with an error until four servers of each
set have the change, because it has not taken effect before then.

We did not add a journal of steps. Each step's result can be seen in the folder, so a second try can tell what is left.

## What is left

- `volume create` still refuses a folder in which it has finished, even if it was killed before it could say so.
- A `volume replace` that is repeated after it has finished is a new replacement: it revokes the credential that it made.
- Two copies of the administrator's folder can each make a different description with one version number, if the servers are out
  of reach and the change is forced. Nothing merges them.
- The check and the change are a moment apart, and a server can fail in between. The command then says to run it again.

## Why the checks missed it

The test of the deployment guide runs each command once, on a healthy volume. The one test with servers down expected the command to
fail *after* making its change, and so recorded the fault as the rule. Nothing had ever interrupted a command.
`tests/cluster/interruptions.rs` now has `strace` kill `create`, `issue`, `revoke`, `replace` and `add-set` at each sync in turn, or fail
that sync, and runs them again. It kills `open` and `dev up` at chosen points. `evict` writes nothing, and is not interrupted.
