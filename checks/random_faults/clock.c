// Adds the microseconds in the file CLOCK_OFFSET_FILE to the wall clock. That is one int64, which may change.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <time.h>

static int (*read_real_clock)(clockid_t, struct timespec *);
static volatile long *offset;

__attribute__((constructor)) static void load_offset(void) {
    offset = mmap(0, sizeof *offset, PROT_READ, MAP_SHARED, open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY), 0);
    read_real_clock = dlsym(RTLD_NEXT, "clock_gettime");
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!read_real_clock) load_offset();
    int result = read_real_clock(clock, time);
    if (clock == CLOCK_REALTIME) {
        long nanoseconds = time->tv_sec * 1000000000 + time->tv_nsec + *offset * 1000;
        time->tv_sec = nanoseconds / 1000000000;
        time->tv_nsec = nanoseconds % 1000000000;
    }
    return result;
}

int gettimeofday(struct timeval *restrict value, void *restrict zone) {
    struct timespec time;
    clock_gettime(CLOCK_REALTIME, &time);
    value->tv_sec = time.tv_sec;
    value->tv_usec = time.tv_nsec / 1000;
    return 0;
}
