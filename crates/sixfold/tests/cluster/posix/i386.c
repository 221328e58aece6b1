// A 32-bit program that needs no library. It makes the calls that it is told to on its standard error, and writes their results.

static long call(long number, long a, long b, long c, long d, long e) {
  long result;
  __asm__ volatile("push %%ebp; xor %%ebp, %%ebp; int $0x80; pop %%ebp"
                   : "=a"(result)
                   : "a"(number), "b"(a), "c"(b), "d"(c), "S"(d), "D"(e)
                   : "memory");
  return result;
}

enum { EXIT = 1, READ = 3, WRITE = 4, OPEN = 5, LSEEK = 19, FCNTL = 55, WRITEV = 146, FCNTL64 = 221, COPY_FILE_RANGE = 377 };
enum { FILE = 2, SEEK_END = 2, F_WRLCK = 1, F_SETLK = 6, F_SETLK64 = 13, CREATE_TO_WRITE = 0101 };

static struct { short type, whence; long start, length, process; } lock = {F_WRLCK, SEEK_END, -2, -1, 0};
static struct { short type, whence; long long start, length; long process; } wide_lock = {F_WRLCK, SEEK_END, 1, 1, 0};
static struct { const char *bytes; long length; } list[] = {{"a", 1}, {"b", 1}};

static long obey(char order) {
  switch (order) {
    case 'w': return call(LSEEK, FILE, 0, SEEK_END, 0, 0), call(WRITE, FILE, (long)"ab", 2, 0, 0);
    case 'v': return call(LSEEK, FILE, 0, SEEK_END, 0, 0), call(WRITEV, FILE, (long)list, 2, 0, 0);
    case 'o': return call(LSEEK, FILE, 4, 0, 0, 0), call(OPEN, (long)"copy", CREATE_TO_WRITE, 0644, 0, 0);
    case 'c': return call(COPY_FILE_RANGE, FILE, 0, 3, 0, 100);
    case 'l': return call(FCNTL, FILE, F_SETLK, (long)&lock, 0, 0);
    default: return call(FCNTL64, FILE, F_SETLK64, (long)&wide_lock, 0, 0);
  }
}

void _start(void) {
  for (char order; call(READ, 0, (long)&order, 1, 0, 0) == 1;) {
    long result = obey(order);
    call(WRITE, 1, (long)&result, sizeof result, 0, 0);
  }
  call(EXIT, 0, 0, 0, 0, 0);
}
