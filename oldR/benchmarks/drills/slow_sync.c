// Preloaded into a node, makes each of its syncs wait for the milliseconds in $SYNC_DELAY_FILE.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

static volatile uint32_t *delay_ms;

__attribute__((constructor)) static void map_delay(void) {
    int file = open(getenv("SYNC_DELAY_FILE"), O_RDONLY);
    delay_ms = mmap(NULL, sizeof *delay_ms, PROT_READ, MAP_SHARED, file, 0);
    close(file);
}

static int delayed(long call, int file) {
    for (uint32_t waited = 0; waited < *delay_ms; waited += 10) usleep(10000);
    return syscall(call, file);
}

int fsync(int file) { return delayed(SYS_fsync, file); }
int fdatasync(int file) { return delayed(SYS_fdatasync, file); }
