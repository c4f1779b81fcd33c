// Preloaded into a node, this fails some I/O with EIO, as the links and files in the folder $FAULTS say:
//
//   unreadable    a hard link to a file, whose first page then cannot be read
//   sector        its length is the offset of the page that fails in place of the first. A write there mends it
//   THREAD.PID    the next write by that thread of that process fails, and takes this file away
//   hung.PID      every sync by that process waits for as long as this file is there
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

static int find(const char *name, char *path, struct stat *found) {
    snprintf(path, PATH_MAX, "%s/%s", getenv("FAULTS"), name);
    return stat(path, found) == 0;
}

static int meets_the_bad_page(int fd, size_t bytes, off64_t offset) {
    char path[PATH_MAX];
    struct stat bad, file, sector;
    if (!find("unreadable", path, &bad) || fstat(fd, &file) != 0
        || bad.st_dev != file.st_dev || bad.st_ino != file.st_ino) {
        return 0;
    }
    off64_t page = find("sector", path, &sector) ? sector.st_size : 0;
    return offset < page + 4096 && page < offset + (off64_t)bytes;
}

ssize_t pread64(int fd, void *buffer, size_t bytes, off64_t offset) {
    if (meets_the_bad_page(fd, bytes, offset)) {
        errno = EIO;
        return -1;
    }
    return ((typeof(pread64) *)dlsym(RTLD_NEXT, "pread64"))(fd, buffer, bytes, offset);
}

ssize_t pwrite64(int fd, const void *buffer, size_t bytes, off64_t offset) {
    char thread[16], flag[PATH_MAX];
    pthread_getname_np(pthread_self(), thread, sizeof thread);
    snprintf(flag, sizeof flag, "%s/%s.%d", getenv("FAULTS"), thread, getpid());
    if (unlink(flag) == 0) {
        errno = EIO;
        return -1;
    }
    struct stat found;
    if (find("sector", flag, &found) && meets_the_bad_page(fd, bytes, offset) && find("unreadable", flag, &found)) {
        unlink(flag);
    }
    return ((typeof(pwrite64) *)dlsym(RTLD_NEXT, "pwrite64"))(fd, buffer, bytes, offset);
}

static int sync_once_it_may(const char *call, int fd) {
    char name[32], path[PATH_MAX];
    struct stat found;
    snprintf(name, sizeof name, "hung.%d", getpid());
    while (find(name, path, &found)) {
        usleep(20000);
    }
    return ((typeof(fsync) *)dlsym(RTLD_NEXT, call))(fd);
}

int fsync(int fd) {
    return sync_once_it_may("fsync", fd);
}

int fdatasync(int fd) {
    return sync_once_it_may("fdatasync", fd);
}
