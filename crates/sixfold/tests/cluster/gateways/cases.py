"""What clients do on a gateway that gateways.sh has prepared. Usage: cases.py CASE OTHER-MOUNT"""

import contextlib
import ctypes
import fcntl
import os
import re
import signal
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

import nfs
from samba import NTSTATUSError, credentials
from samba.samba3 import libsmb_samba_internal, param

ALICE, BOB = 2001, 2002
GUIDE, HERE, OTHER = Path(os.environ["guide"]).read_text(), Path("/mnt/studio"), Path(sys.argv[2])
TREES = ["live", "sealed", ".snapshots/noon/live"]
NAME_NOT_FOUND, NAME_COLLISION = 0xC0000034, 0xC0000035
READ, WRITE, DELETE, SHARE_ALL, OPEN, DELETE_ON_CLOSE = 1, 2, 0x10000, 7, 1, 0x1000


def shell(script):
    subprocess.run(["bash", "-ec", script], check=True)


def eventually(what, has_happened):
    until = time.monotonic() + 60
    while not has_happened():
        assert time.monotonic() < until, f"not in time: {what}"
        time.sleep(0.1)


def listens(port):
    with socket.socket() as probe:
        return probe.connect_ex(("192.0.2.1", port)) == 0


def put(name, text="text", mode=0o666):
    path = OTHER / name
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)
    path.chmod(mode)
    return path


@contextlib.contextmanager
def meanwhile(step):
    done = threading.Event()

    def repeat():
        while not done.is_set():
            step()

    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


def follow_guide(section):
    shell("follow_guide" + "; smbpasswd -a bob" * (section == "Samba"))
    await_server(section)


def await_server(section):
    eventually("the server listens", lambda: listens(445 if section == "Samba" else 2049))
    # Each server ends and starts with the mount.
    unit, mount = "smbd" if section == "Samba" else "nfs-ganesha", "sixfold-mount@mnt-studio.service"
    lines = Path(f"/etc/systemd/system/{unit}.service.d/sixfold.conf").read_text().splitlines()
    assert {f"BindsTo={mount}", f"After={mount}"} <= set(lines) and f"add-wants {mount} {unit}.service" in GUIDE


def kill(pid_file):
    pid = int(Path(pid_file).read_text())
    os.kill(pid, signal.SIGKILL)
    eventually("the server ends", lambda: not Path(f"/proc/{pid}").exists())


def restart_ganesha():
    kill("/run/ganesha/pid")
    shell("rm /run/ganesha/pid; systemctl restart nfs-ganesha")
    await_server("NFS")
    return nfs.V3()


def read(client, path):
    return nfs.attempt(lambda: client.read(client.walk(path)))


def nfs_refuses_lists():
    for group in [ALICE, BOB]:
        three, four = nfs.V3(BOB, gid=group), nfs.V4(f"bob-{group}", BOB, gid=group)
        for tree in TREES:
            for client in [three, four]:
                assert [read(client, f"{tree}/{it}") for it in ["open", "read-only"]] == [b"text\n"] * 2, tree
                assert [read(client, f"{tree}/{it}") for it in ["denied", "closed/file"]] == ["NFSERR_ACCES"] * 2, tree
        assert nfs.attempt(three.write, three.walk("live/read-only"), 0, b"bob") == "NFSERR_ACCES"
        assert nfs.attempt(four.write, four.walk("live/read-only"), bytes(16), 0, b"bob") == "NFSERR_ACCES"


def nfs_obeys_lists():
    nfs_refuses_lists()
    alice, bob = nfs.V3(ALICE), nfs.V3(BOB)
    assert {read(alice, f"{tree}/{it}") for tree in TREES for it in ["denied", "closed/file"]} == {b"text\n"}
    alice.write(alice.walk("live/denied"), 0, b"hers")
    # Ganesha has this file open by now.
    file = bob.walk("live/open")
    bob.write(file, 0, b"his")
    shell(f"setfacl -m user:{BOB}:- {OTHER}/live/open")
    assert nfs.attempt(bob.read, file) == "NFSERR_ACCES"
    # Other users of the gateway still have what a list grants.
    shell(f"setfacl -m user:2003:r {OTHER}/live/open; stat {HERE}/live/open")
    shell(f"setpriv --reuid 2003 --regid 2003 --clear-groups cat {HERE}/live/open")


def nfs_grants():
    shell(f"setfacl -m user:{BOB}:r {put('file', mode=0o600)}")
    assert read(nfs.V3(BOB), "file") == b"text", "the list's grant is ignored"


def lock_to_read(folder, name):
    client = nfs.V4(folder)
    state = client.open(client.walk(folder), name, access=1)
    client.lock(client.walk(f"{folder}/{name}"), state, shared=True)


def nfs_locks_immutable_files():
    for tree in TREES:
        lock_to_read(tree, "open")


def nfs_read_only_lock():
    put("show/file")
    shell(f"mount -o remount,bind,ro {HERE}")
    lock_to_read("show", "file")


def nfs_reclaims_no_lock():
    path, client = put("file"), nfs.V4()
    file = client.walk("file")
    client.lock(file, client.open(client.walk(), "file"))
    restart_ganesha()
    with path.open("r+") as rival:
        fcntl.lockf(rival, fcntl.LOCK_EX)
    client.connect()
    client.register()
    assert nfs.attempt(lambda: client.lock(file, client.open(file), reclaim=True)) == "NFSERR_NO_GRACE"


def nfs_saves_writes():
    put("file")
    verifiers = []
    for client in [nfs.V3(), None]:
        client = client or restart_ganesha()
        verifiers.append(client.write(client.walk("file"), 0, b"more", nfs.UNSTABLE))
        assert client.stability == nfs.FILE_SYNC
    assert verifiers[0] != verifiers[1]
    assert any(abs(int.from_bytes(it, sys.byteorder) - time.time()) > 3600 for it in verifiers), "they are the time"


def move_a_known_folder(client, number):
    """Gives a function that tells whether `..` leads to the new parent."""
    (OTHER / f"old/{number}").mkdir(parents=True)
    (OTHER / "new").mkdir(exist_ok=True)
    new, folder = client.walk("new"), client.walk(f"old/{number}")
    (OTHER / f"old/{number}").rename(OTHER / f"new/{number}")
    return lambda: client.lookup(folder, "..") == new


def nfs_lets_go():
    client, program = nfs.V3(), put("program", "", 0o777)
    client.write(client.walk("program"), 0, b"#!/bin/sh\n")
    eventually("the program runs", lambda: subprocess.run(["sh", "-c", program], check=False).returncode == 0)
    has_new_parent = move_a_known_folder(client, 0)
    # A folder that is in constant use would stay cached.
    eventually("the parent is the new one", lambda: time.sleep(2) or has_new_parent())


def nfs_parent():
    client = nfs.V3()
    assert all(move_a_known_folder(client, number)() for number in range(30)), "the parent is the old one"


def nfs_listing():
    for number in range(100):
        put(f"shot/{number}")
    client = nfs.V3()
    with meanwhile(lambda: put("shot/draft").rename(OTHER / "shot/final")):
        for _ in range(300):
            client.list(client.walk("shot"))


def connect(user="alice"):
    settings, who = param.get_context(), credentials.Credentials()
    settings.load("/etc/samba/smb.conf")
    who.guess(settings)
    who.set_username(user)
    who.set_password("secret")
    share = libsmb_samba_internal.Conn("192.0.2.1", "studio", settings, who)
    share.settimeout(120_000)
    return share


def status_of(call, *words, **more):
    try:
        call(*words, **more)
    except NTSTATUSError as error:
        return error.args[0]
    return 0


def open_file(share, name, access, sharing=SHARE_ALL, **more):
    return share.create(name, DesiredAccess=access, ShareAccess=sharing, CreateDisposition=OPEN, **more)


def replace_samba():
    """Leaves nothing of the gateway but its users, as on another machine."""
    kill("/run/samba/smbd.pid")
    shell("find /run/samba /var/lib/samba /var/cache/samba -type f -delete; rm -f /etc/samba/smbpasswd")
    follow_guide("Samba")


def samba_renames():
    # First what Samba's process does, with the other machine's step just in its gap.
    put("draft")
    os.seteuid(ALICE)
    assert not (HERE / "final").exists()
    os.seteuid(0)
    put("final", "theirs")
    os.seteuid(ALICE)
    with contextlib.suppress(FileExistsError):
        (HERE / "draft").rename(HERE / "final")
    assert (HERE / "final").read_text() == "theirs"
    (HERE / "draft").rename(HERE / "final")
    os.seteuid(0)

    share, took, libc = connect(), 0.005, ctypes.CDLL(None)
    for number in range(60):
        put("ours")
        theirs, final = bytes(put("theirs", "theirs")), OTHER / f"final-{number}"
        if not (child := os.fork()):
            time.sleep(took * (number % 20) / 20)
            os._exit(abs(libc.renameat2(-100, theirs, -100, bytes(final), 1)))
        began = time.monotonic()
        status = status_of(share.rename, "ours", final.name)
        took, they_won = time.monotonic() - began, os.waitpid(child, 0)[1] == 0
        assert (status, final.read_text()) == ((NAME_COLLISION, "theirs") if they_won else (0, "text"))
    # A rename that is meant to replace still does, though the name was once missing.
    assert status_of(open_file, share, "later", READ) == NAME_NOT_FOUND
    put("later", "theirs")
    share.rename(put("ours").name, "later", replace=True)
    assert (OTHER / "later").read_text() == "text"


def samba_shares():
    shell(f"groupadd show; gpasswd -M alice,bob show; install -d -m 2770 -g show {HERE}/show")
    shell(re.search("^setfacl .*", GUIDE, re.MULTILINE)[0])
    alice = connect()
    for folder in ["own", "show\\shot"]:
        alice.mkdir(folder)
        alice.savefile(f"{folder}\\file", b"first")
    connect("bob").savefile("show\\shot\\file", b"his")
    del alice
    replace_samba()
    connect().savefile("own\\file", b"second")
    assert [(OTHER / it / "file").read_text() for it in ["own", "show/shot"]] == ["second", "his"]


def write_and_keep_open():
    """The other machine then sets the mtime, to one in 2033."""
    path, alice = put("shot/log"), connect()
    alice.write(open_file(alice, "shot\\log", READ | WRITE), b"one", 0)
    os.utime(path, (2e9, 2e9))
    return alice


def samba_lists_mtime():
    _alice = write_and_keep_open()
    assert connect("bob").list("shot")[0]["mtime"] == 2e9


def samba_tells_mtime():
    _alice = write_and_keep_open()
    told = subprocess.check_output(["smbclient", "//127.0.0.1/studio", "-U", "bob%secret", "-c", "allinfo shot/log"])
    assert re.search(rb"write_time:.* 2033", told), "the mtime is old"


def samba_share_modes():
    put("file")
    alice = connect()
    open_file(alice, "file", READ | WRITE, sharing=0)
    shell("mkdir /run/second; smbd --daemon --port 446 --option={lock,pid}directory=/run/second")
    eventually("the second gateway listens", lambda: listens(446))
    answers = [
        subprocess.getoutput(f"smbclient //127.0.0.1/studio -p {port} -U bob%secret -c 'get file -'")
        for port in [445, 446]
    ]
    assert "SHARING_VIOLATION" in answers[0]
    assert "text" not in answers[1], "both have the file"
    assert "SHARING_VIOLATION" in answers[1]


def samba_deletes():
    path, alice = OTHER / "file", connect()
    for access in [DELETE, DELETE | READ | WRITE]:
        for keeps_the_old in [False, True]:
            file = open_file(alice, put("file").name, access, CreateOptions=DELETE_ON_CLOSE)
            if keeps_the_old:
                path.rename(OTHER / "backup")
            put("draft", "theirs").rename(path)
            alice.list("")
            status_of(alice.close, file)
            assert path.read_text() == "theirs"
            alice.unlink("file")
            assert not path.exists()


def samba_deletes_a_folder():
    path, alice = OTHER / "shot", connect()
    alice.mkdir("shot")
    folder = open_file(alice, "shot", DELETE, CreateOptions=DELETE_ON_CLOSE)
    path.rename(OTHER / "old")
    path.mkdir()
    status_of(alice.close, folder)
    assert path.exists(), "the new folder has gone"


def samba_opens():
    path, alice = put("file"), connect()
    with meanwhile(lambda: put("draft").rename(path)):
        for _ in range(1000):
            assert status_of(lambda: alice.close(open_file(alice, "file", READ))) == 0, "the open has failed"


def samba_listing():
    shell(f"mkdir {OTHER}/shot; touch {OTHER}/shot/{{1..150}}")
    alice = connect()
    alice.settimeout(20_000)
    fcntl.lockf(os.open(HERE / "lock", os.O_RDWR), fcntl.LOCK_EX)
    with contextlib.suppress(NTSTATUSError):
        alice.list("shot")
        subprocess.Popen(["sh", "-c", f"sleep 0.2; touch {OTHER}/ready"])
        until = time.monotonic() + 5
        while time.monotonic() < until:
            assert len(alice.list("shot")) == 150, "the listing is short"


if __name__ == "__main__":
    shell(f"groupadd -g {ALICE} alice; useradd -Mu {ALICE} -g alice alice; useradd -Mu {BOB} bob")
    if os.environ["section"] == "NFS":
        shell("rpcbind")
    follow_guide(os.environ["section"])
    if os.environ["section"] == "NFS":
        nfs.V3()
    globals()[sys.argv[1]]()
