/* Preloaded into every worker. Before each call that changes anything under $CHECK_WATCHED, it
 * tells the socket $CHECK_GATE, and waits for one byte: 0 to go on, or an errno to fail with. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

static int is_refused(const char *call, int folder, const char *path) {
    /* On another thread, getenv would crash if the script set a variable just then. */
    static const char *volatile watched, *volatile name;
    if (gettid() == getpid()) name = getenv("CHECK_GATE"), watched = getenv("CHECK_WATCHED");
    char link[64] = "/proc/self/cwd", base[PATH_MAX] = "", message[3 * PATH_MAX];
    if (!watched || !path) return 0;
    if (folder != AT_FDCWD) snprintf(link, sizeof link, "/proc/self/fd/%d", folder);
    if (path[0] != '/' && readlink(link, base, sizeof base - 1) < 0) return 0;
    int length = snprintf(message, sizeof message, "%s %s%s%s", call, base, *base ? "/" : "", path);
    if (strncmp(message + strlen(call) + 1, watched, strlen(watched))) return 0;

    struct sockaddr_un gate = {.sun_family = AF_UNIX};
    strncpy(gate.sun_path + 1, name, sizeof gate.sun_path - 2);
    int line = socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0);
    unsigned char answer = 0;
    if (!connect(line, (void *)&gate, sizeof gate.sun_family + 1 + strlen(gate.sun_path + 1))) {
        send(line, message, length, MSG_NOSIGNAL);
        while (recv(line, &answer, 1, 0) < 0 && errno == EINTR) {}
    }
    close(line);
    errno = answer;
    return answer;
}

#define REAL(name) ((__typeof__(name) *)dlsym(RTLD_NEXT, #name))
#define GATE(name, folder, path, parameters, ...) \
    int name parameters { return is_refused(#name, folder, path) ? -1 : REAL(name)(__VA_ARGS__); }
typedef const char *Path;

GATE(rename, AT_FDCWD, b, (Path a, Path b), a, b)
GATE(renameat, g, b, (int f, Path a, int g, Path b), f, a, g, b)
GATE(renameat2, g, b, (int f, Path a, int g, Path b, unsigned how), f, a, g, b, how)
GATE(link, AT_FDCWD, b, (Path a, Path b), a, b)
GATE(linkat, g, b, (int f, Path a, int g, Path b, int how), f, a, g, b, how)
GATE(symlink, AT_FDCWD, b, (Path a, Path b), a, b)
GATE(unlink, AT_FDCWD, a, (Path a), a)
GATE(unlinkat, f, a, (int f, Path a, int how), f, a, how)
GATE(mkdir, AT_FDCWD, a, (Path a, mode_t mode), a, mode)
GATE(rmdir, AT_FDCWD, a, (Path a), a)
GATE(fsync, f, "", (int f), f)

/* A file that has just been opened is empty, which is the time to look at it or to die. */
int open64(Path path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int), writes = flags & (O_WRONLY | O_RDWR);
    va_end(rest);
    if (writes && is_refused("open", AT_FDCWD, path)) return -1;
    int file = REAL(open64)(path, flags, mode);
    if (writes && file >= 0) is_refused("write", AT_FDCWD, path);
    return file;
}

FILE *fopen64(Path path, const char *mode) {
    if (*mode == 'w' && is_refused("open", AT_FDCWD, path)) return NULL;
    FILE *file = REAL(fopen64)(path, mode);
    if (*mode == 'w' && file) is_refused("write", AT_FDCWD, path);
    return file;
}
