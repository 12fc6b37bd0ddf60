// Makes random calls in the current directory, which depend only on a seed and on the files.
//
//   churn SEED COUNT   makes that many. It notes in ../count how far it has come, and now and then
//                      syncs and prints that, with a digest of all that the calls have answered
//   churn SEED         makes one for each byte of its input, and prints the same after each
//
// Each call changes the files in one step or not at all, so every true instant is a prefix of them.

#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/utsname.h>
#include <sys/xattr.h>
#include <unistd.h>

#define ANY(array) array[random() % (sizeof array / sizeof *array)]
#define PAGE 4096
#define MAPPED (16 * PAGE)

static const char *NAMES[] = {"a", "b", "c", "d", "#1", ".wh.a"};
static const long SIZES[] = {0, 1, 100, 4096, 5000, 65536, 70000, 200000};
static _Alignas(PAGE) char noise[1 << 18], buffer[1 << 18];
static struct held { int fd, flags; char *pages; } held[6];
static unsigned long digest;

static unsigned long mix(unsigned long hash, const void *bytes, long len) {
    for (long at = 0; at < len; at++) hash = (hash ^ ((unsigned char *)bytes)[at]) * 0x100000001b3;
    return hash;
}

// Many calls fail, as they do on any disk. These errors would be the fault of this one.
static long note(long result) {
    if (result < 0 && (errno == EIO || errno == ENOSPC || errno == ESTALE)) perror("churn"), exit(1);
    digest = digest * 31 + (result < 0 ? -errno : result);
    return result;
}

// The manual lists this difference: an inherited file lacks an attribute with another errno. Only
// such a file has a number above 2^63.
static long note_xattr(long result, const char *path) {
    struct stat found;
    if (result < 0 && errno == EOPNOTSUPP && !lstat(path, &found) && found.st_ino >> 63) errno = ENODATA;
    return note(result);
}

// Fills `path` with a name in a directory that exists, and gives the type of what has that name.
static mode_t pick(char *path) {
    struct stat found;
    int end = sprintf(path, ".");
    for (int depth = 0;; depth++) {
        end += sprintf(path + end, "/%s", ANY(NAMES));
        if (note(lstat(path, &found))) return 0;
        note(found.st_mode), note(found.st_uid);
        if (!S_ISDIR(found.st_mode)) note(found.st_size), note(found.st_nlink);
        if (!S_ISDIR(found.st_mode) || depth == 3 || random() % 4 == 0) return found.st_mode & S_IFMT;
    }
}

static void release(struct held *it) {
    if (it->pages) munmap(it->pages, MAPPED);
    if (it->fd) close(it->fd);
    *it = (struct held){0};
}

static void hold(struct held *it, const char *path, int flags) {
    release(it);
    int fd = open(path, flags, 0644);
    if (!note(fd < 0 ? -1 : 0)) *it = (struct held){fd, flags};
}

static void list(const char *path) {
    DIR *dir = opendir(path);
    unsigned long sum = 0;
    for (struct dirent *it; dir && (it = readdir(dir));)
        sum += mix(it->d_type, it->d_name, strlen(it->d_name));
    digest += sum;
    if (!note(dir ? 0 : -1)) closedir(dir);
}

// Overlayfs has had `O_TMPFILE` only since Linux 6.10, under Docker too.
static int has_tmpfile(void) {
    struct utsname system;
    return !uname(&system) && strverscmp(system.release, "6.10") >= 0;
}

static void use_name(void) {
    static const int FLAGS[] = {O_RDONLY, O_RDWR, O_RDWR, O_RDWR | O_TRUNC, O_RDWR | O_DIRECT};
    char path[64], other[64];
    mode_t type = pick(path);
    int number = random(), choice = random() % 32, flags = ANY(FLAGS);
    struct held *it = &ANY(held);
    pick(other);
    switch (choice) {
    case 0 ... 9: if (!type || type == S_IFREG) hold(it, path, flags | O_CREAT); break;
    case 10 ... 13: note(mkdir(path, 0755)); break;
    case 14 ... 16: note(rename(path, other)); break;
    case 17: note(renameat2(AT_FDCWD, path, AT_FDCWD, other, RENAME_EXCHANGE)); break;
    case 18 ... 19: note(link(path, other)); break;
    case 20 ... 24: note(remove(path)); break;
    case 25: note(number % 2 ? symlink("nowhere", path) : mkfifo(path, 0644)); break;
    case 26: note(number % 2 ? chmod(path, number >> 1 & 0777) : lchown(path, number % 3, 1)); break;
    case 27:
        if (number % 3) note_xattr(lremovexattr(path, "user.a"), path);
        else note(lsetxattr(path, "user.a", noise, number % 99, 0));
        break;
    case 28: digest = mix(digest, buffer, note_xattr(lgetxattr(path, "user.a", buffer, PAGE), path)); break;
    case 29: list(type == S_IFDIR ? path : "."); break;
    case 30: if (has_tmpfile()) hold(it, ".", O_RDWR | O_TMPFILE); break;
    case 31:
        sprintf(other, "/proc/self/fd/%d", it->fd);
        if ((it->flags & O_TMPFILE) == O_TMPFILE)
            note(linkat(AT_FDCWD, other, AT_FDCWD, path, AT_SYMLINK_FOLLOW)), release(it);
    }
}

static void use_file(struct held *it, int maps) {
    struct stat found;
    int fd = it->fd, choice = random() % 16, writes = (it->flags & O_ACCMODE) == O_RDWR;
    if (!fd || note(fstat(fd, &found))) return;
    long len = ANY(SIZES), at = random() % 2 ? random() % (found.st_size + 1) : ANY(SIZES);
    char *bytes = noise + random() % 9 * PAGE;
    if (it->flags & O_DIRECT) len &= -PAGE, at &= -PAGE;
    switch (writes ? choice : 0) {
    case 0 ... 2: digest = mix(digest, buffer, note(pread(fd, buffer, len, at))); break;
    case 3 ... 7: note(pwrite(fd, bytes, len, at)); break;
    case 8: note(ftruncate(fd, at)); break;
    case 9: note(fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, at, len + 1)); break;
    case 10: release(it); break;
    default:
        if (!maps || at >= found.st_size || at >= MAPPED) break;
        if (!it->pages) it->pages = mmap(0, MAPPED, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
        ++*(volatile char *)(it->pages + at);
        // A cut can do without a freeze only while nothing is mapped.
        if (choice % 2) munmap(it->pages, MAPPED), it->pages = 0;
    }
}

// No other call touches this file, so only the stores themselves can move its ctime.
static void use_lasting_mapping(void) {
    static struct held it;
    if (!it.fd) {
        if (random() % 50 == 0) hold(&it, "mapped", O_RDWR | O_CREAT);
    } else if (!it.pages) {
        note(ftruncate(it.fd, PAGE));
        it.pages = mmap(0, MAPPED, PROT_READ | PROT_WRITE, MAP_SHARED, it.fd, 0);
    } else {
        ++*(volatile char *)(it.pages + random() % PAGE);
        if (random() % 100 == 0) release(&it);
    }
}

int main(int count, char **words) {
    static int (*const SYNCS[])(int) = {fsync, fdatasync, syncfs};
    int seed = atoi(words[1]), counter = count > 2 ? open("../count", O_WRONLY) : -1;
    // This decides when it syncs and rests, which a repeat of its calls does not do.
    unsigned pace = seed;
    umask(022);
    srandom(seed);
    for (unsigned at = 0; at < sizeof noise; at++) noise[at] = random();
    for (long done = 1; count > 2 ? done <= atol(words[2]) : getchar() != EOF; done++) {
        if (seed % 2 && random() % 8 == 0) use_lasting_mapping();
        else random() % 2 ? use_name() : use_file(&ANY(held), seed % 2);
        if (count > 2) {
            int len = sprintf(buffer, "%12d %12ld", seed, done);
            if (pwrite(counter, buffer, len, 0) != len) return perror("count"), 1;
            if (rand_r(&pace) % 50 == 0) usleep(rand_r(&pace) % 60000);
            if (rand_r(&pace) % 100) continue;
            if (SYNCS[done % 3](counter)) return perror("sync"), 1;
        }
        printf("%ld %lx\n", done, digest);
        fflush(stdout);
    }
}
