# Usage: busy_link.sh SIXFOLD FOLDER, in new network, mount and PID namespaces, whose end removes all that it starts.
# A mount behind 1 Gbit/s writes 600 large files and appends to a log that another mount shares. Prints its slowest append.
set -euo pipefail
sixfold=$1 dir=$2
mount -t tmpfs tmpfs /run
ip netns add far
ip link add near type veth peer name far netns far
ip address add 10.0.0.1/24 dev near
ip -n far address add 10.0.0.2/24 dev far
ip link set lo up && ip link set near up && ip -n far link set far up
tc qdisc add dev near root tbf rate 1gbit burst 256k latency 20ms
tc -n far qdisc add dev far root tbf rate 1gbit burst 256k latency 20ms
"$sixfold" dev up --dir "$dir" --sets 1 --mounts 1 --host 10.0.0.1 >&2
mkdir "$dir/far"
nsenter --net=/run/netns/far "$sixfold" mount --volume "$dir/volume.toml" "$dir/far" &>"$dir/far.log" &
timeout 60 sh -c 'until mountpoint -q "$0"; do sleep 0.1; done' "$dir/far"

python3 - "$dir/far" "$dir/mnt/0" <<'PYTHON'
import os, sys, time
from concurrent.futures import ThreadPoolExecutor

frames = [os.open(f"{sys.argv[1]}/{number}", os.O_WRONLY | os.O_CREAT) for number in range(600)]
logs = [os.open(f"{mount}/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND) for mount in sys.argv[1:]]
end, frame = time.monotonic() + 15, os.urandom(1020 << 10)

def slowest_write(file):
    data, rest, slowest = (b"line\n", 0.02, 0) if file in logs else (frame, 0, 0)
    while (began := time.monotonic()) < end:
        os.pwrite(file, data, 0)
        slowest = max(slowest, time.monotonic() - began)
        time.sleep(rest)
    return slowest

with ThreadPoolExecutor(len(frames + logs)) as pool:
    print(max(list(pool.map(slowest_write, frames + logs))[len(frames):]))
PYTHON
