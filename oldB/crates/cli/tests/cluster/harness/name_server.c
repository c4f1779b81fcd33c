/* Takes the place of getaddrinfo. A name's addresses are the lines of its file in $NAMES, and a
 * lookup hangs for as long as there is no such file. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
    __typeof__(getaddrinfo) *real = dlsym(RTLD_NEXT, "getaddrinfo");
    char path[4096], address[64];
    FILE *file;
    snprintf(path, sizeof path, "%s/%s", getenv("NAMES"), name);
    while (!(file = fopen(path, "r"))) usleep(10000);
    int status = EAI_NONAME;
    while (fscanf(file, "%63s", address) == 1 && (status = real(address, service, hints, found)) == 0)
        while (*found) found = &(*found)->ai_next;
    fclose(file);
    return status;
}
