// The least that a `stat` six deep can cost through FUSE with no kernel caching, under each way of waiting for requests.
//
//   cc -O2 -pthread -o fuse-floor fuse-floor.c
//   fuse-floor WAY [PAUSE_US [HOGS [unchecked]]]        as root
//
// WAY is block, poll, poll-awake, follow, follow-idle, ring, ring-idle or ring-one. The caller sleeps for PAUSE_US between calls, and HOGS processes
// spin meanwhile. `unchecked` leaves out `default_permissions`. Every name but `f` is a directory.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <linux/io_uring.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { PAYLOAD = 1 << 20, POLL_US = 100, RING_REGISTER = 1, RING_COMMIT_AND_FETCH = 2, CALLS_MAX = 1 << 20 };
static int device, cores;
static const char *way;

static double micros(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

static void pin(int core) {
    cpu_set_t set;
    CPU_ZERO(&set);
    CPU_SET(core, &set);
    sched_setaffinity(0, sizeof set, &set);
}

static void become_idle_class(void) { sched_setscheduler(0, SCHED_IDLE, &(struct sched_param){0}); }

static int core_of(int thread) {
    char line[1024];
    sprintf(line, "/proc/%d/stat", thread);
    int file = open(line, O_RDONLY), length = read(file, line, sizeof line - 1);
    close(file);
    if (length <= 0) return 0;
    line[length] = 0;
    char *field = strrchr(line, ')');
    for (int skipped = 0; skipped < 37; skipped++) field = strchr(field + 1, ' ');
    return atoi(field);
}

static struct fuse_attr attr(uint64_t node) {
    return (struct fuse_attr){.ino = node, .mode = node == 99 ? S_IFREG | 0644 : S_IFDIR | 0755, .nlink = 1};
}

// Gives the length of the reply, or an error.
static int answer(struct fuse_in_header *in, const char *name, void *out) {
    if (in->opcode == FUSE_LOOKUP) {
        uint64_t node = *name == 'f' ? 99 : in->nodeid + 1;
        *(struct fuse_entry_out *)out = (struct fuse_entry_out){.nodeid = node, .attr = attr(node)};
        return sizeof(struct fuse_entry_out);
    }
    if (in->opcode != FUSE_GETATTR) return -ENOSYS;
    *(struct fuse_attr_out *)out = (struct fuse_attr_out){.attr = attr(in->nodeid)};
    return sizeof(struct fuse_attr_out);
}

static void reply(uint64_t unique, void *body, int length) {
    struct fuse_out_header out = {16 + (length < 0 ? 0 : length), length < 0 ? length : 0, unique};
    (void)!writev(device, (struct iovec[]){{&out, 16}, {body, out.len - 16}}, 2);
}

// The kernel's `fuse_uring_req_header`, and the payload that goes with it.
struct entry {
    char in_out[128], operation[128];
    uint64_t flags, commit_id;
    uint32_t payload_bytes, padding[3];
    struct iovec parts[2];
    int queue;
};

// Serves one core's queue, or with a negative number every queue.
static void *serve_ring(void *argument) {
    int core = (long)argument;
    if (core >= 0) pin(core);
    if (!strcmp(way, "ring-idle")) become_idle_class();
    struct io_uring_params p = {.flags = IORING_SETUP_SQE128 | IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN};
    int ring = syscall(SYS_io_uring_setup, core < 0 ? cores : 2, &p);
    char *rings = mmap(0, p.sq_off.array + 4 * p.sq_entries, 3, MAP_SHARED, ring, IORING_OFF_SQ_RING);
    char *sqes = mmap(0, 128 * p.sq_entries, 3, MAP_SHARED, ring, IORING_OFF_SQES);
    unsigned *tail = (void *)(rings + p.sq_off.tail), *head = (void *)(rings + p.cq_off.head), queued = 0;
    void submit(struct entry *entry, int command) {
        unsigned slot = *tail & (p.sq_entries - 1);
        struct io_uring_sqe *sqe = memset(sqes + 128 * slot, 0, 128);
        *sqe = (struct io_uring_sqe){.opcode = IORING_OP_URING_CMD, .fd = device, .addr = (long)entry->parts, .len = 2, .user_data = (long)entry};
        sqe->cmd_op = command;
        memcpy((char *)sqe + 48, (uint64_t[]){0, entry->commit_id, entry->queue}, 24);
        ((unsigned *)(rings + p.sq_off.array))[slot] = slot;
        ++*tail, queued++;
    }
    for (int queue = core < 0 ? 0 : core; queue < (core < 0 ? cores : core + 1); queue++) {
        struct entry *entry = calloc(1, sizeof *entry);
        *entry = (struct entry){.parts = {{entry, 288}, {malloc(PAYLOAD), PAYLOAD}}, .queue = queue};
        submit(entry, RING_REGISTER);
    }
    for (;;) {
        syscall(SYS_io_uring_enter, ring, queued, 1, IORING_ENTER_GETEVENTS, 0, 0);
        for (queued = 0; *head != *(volatile unsigned *)(rings + p.cq_off.tail); ++*head) {
            struct io_uring_cqe *done = (struct io_uring_cqe *)(rings + p.cq_off.cqes) + (*head & (p.cq_entries - 1));
            if (done->res) return 0;
            struct entry *entry = (void *)done->user_data;
            struct fuse_in_header in = *(struct fuse_in_header *)entry->in_out;
            int length = answer(&in, entry->parts[1].iov_base, entry->parts[1].iov_base);
            entry->payload_bytes = length < 0 ? 0 : length;
            *(struct fuse_out_header *)entry->in_out = (struct fuse_out_header){16 + entry->payload_bytes, length < 0 ? length : 0, in.unique};
            submit(entry, RING_COMMIT_AND_FETCH);
        }
    }
}

// Keeps the caller's core from halting, and gives way to any other thread.
static volatile int caller;
static void *keep_awake(void *unused) {
    become_idle_class();
    for (;;) {
        pin(core_of(caller));
        for (double until = micros(CLOCK_MONOTONIC) + 500; micros(CLOCK_MONOTONIC) < until;) {}
    }
}

static void serve(void) {
    static char request[2 * PAYLOAD], out[256];
    struct fuse_in_header *in = (void *)request;
    int is_ring = !strncmp(way, "ring", 4), follows = !strncmp(way, "follow", 6), polls = !strncmp(way, "poll", 4);
    if (!strcmp(way, "follow-idle")) become_idle_class();
    while (read(device, request, sizeof request) > 0) {
        if (in->opcode == FUSE_INIT) {
            if (is_ring && !(((struct fuse_init_in *)(in + 1))->flags2 & 1 << 9)) puts("the kernel offers no io_uring"), exit(1);
            struct fuse_init_out terms = {7, 42, .flags = FUSE_INIT_EXT | FUSE_PARALLEL_DIROPS, .max_write = 65536, .flags2 = is_ring << 9};
            reply(in->unique, &terms, sizeof terms);
            pthread_t thread;
            if (strstr(way, "awake")) pthread_create(&thread, 0, keep_awake, 0);
            if (!strcmp(way, "ring-one")) pthread_create(&thread, 0, serve_ring, (void *)-1L);
            else for (long core = 0; is_ring && core < cores; core++) pthread_create(&thread, 0, serve_ring, (void *)core);
        } else if (in->opcode != FUSE_FORGET && in->opcode != FUSE_BATCH_FORGET) {
            caller = in->pid;
            if (follows && in->opcode == FUSE_LOOKUP && in->nodeid == 1) pin(core_of(in->pid));
            reply(in->unique, out, answer(in, (char *)(in + 1), out));
            double until = micros(CLOCK_MONOTONIC) + POLL_US;
            while (polls && !poll(&(struct pollfd){device, POLLIN}, 1, 0) && micros(CLOCK_MONOTONIC) < until) {}
        }
    }
    exit(0);
}

static int ascending(const void *a, const void *b) { return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b); }

static pid_t start(void) {
    pid_t child = fork();
    if (!child) prctl(PR_SET_PDEATHSIG, SIGKILL);
    return child;
}

int main(int count, char **arguments) {
    if (count < 2) return 2;
    way = arguments[1], cores = sysconf(_SC_NPROCESSORS_CONF);
    int pause = count > 2 ? atoi(arguments[2]) : 0, hogs = count > 3 ? atoi(arguments[3]) : 0, calls = 0;
    char options[128], top[] = "/tmp/fuse-floor-XXXXXX", path[64];
    for (int hog = 0; hog < hogs; hog++) if (!start()) for (;;) {}
    device = open("/dev/fuse", O_RDWR);
    sprintf(options, "fd=%d,rootmode=40000,user_id=0,group_id=0%s", device, count > 4 ? "" : ",default_permissions");
    if (!mkdtemp(top) || mount("floor", top, "fuse", 0, options)) return perror("mount"), 1;
    pid_t server = start();
    if (!server) serve();
    close(device);
    sprintf(path, "%s/a/b/c/d/e/f", top);
    static double times[CALLS_MAX];
    struct stat seen;
    clockid_t server_clock;
    clock_getcpuclockid(server, &server_clock);
    int failed = stat(path, &seen);
    double sum = 0, server_time = micros(server_clock), own_time = micros(CLOCK_PROCESS_CPUTIME_ID);
    for (double end = micros(CLOCK_MONOTONIC) + 1e6, began; !failed && (began = micros(CLOCK_MONOTONIC)) < end; calls++) {
        failed = stat(path, &seen);
        sum += times[calls] = micros(CLOCK_MONOTONIC) - began;
        if (pause) usleep(pause);
    }
    server_time = micros(server_clock) - server_time, own_time = micros(CLOCK_PROCESS_CPUTIME_ID) - own_time;
    qsort(times, calls, sizeof *times, ascending);
    if (!failed)
        printf("%-11s pause %4d hogs %2d%s: p50 %4.0f mean %4.0f p99 %5.0f; cpu %3.0f + %3.0f\n", way, pause, hogs, count > 4 ? " unchecked" : "",
               times[calls / 2], sum / calls, times[calls * 99 / 100], server_time / calls, own_time / calls);
    umount2(top, MNT_DETACH), rmdir(top), kill(server, SIGKILL);
    return failed;
}
