// Changes and describes the current directory, in a container or on the machine.
//
//   twin change SEED COUNT [punch]   makes changes that depend only on the seed and the files
//   twin storm SEED KILLS            has four programs make changes, and kills them at random moments
//   twin list                        prints a line for each name
//
// Many of the changes fail, which is as good a case as any.

#define _GNU_SOURCE
#include <fcntl.h>
#include <ftw.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/utsname.h>
#include <sys/wait.h>
#include <sys/xattr.h>
#include <unistd.h>

#define COUNT(array) (sizeof array / sizeof *array)
#define ANY(array) array[random() % COUNT(array)]

// The last two look like what overlayfs and Docker use for their own ends.
static const char *NAMES[] = {"a", "b", "c", "d", "e", "f", "#1", ".wh.a"};
static const char *XATTRS[] = {"user.a", "user.overlay.opaque"};
static const long SIZES[] = {0, 1, 100, 4096, 65536, 70000, 200000};
static char noise[1 << 19];

static long size(void) {
    long usual = ANY(SIZES);
    return usual + random() % 3;
}

// Fills `path` with that of something which exists and has this type, or any type if that is 0.
static int find(char *path, mode_t type) {
    struct stat found;
    int end = sprintf(path, ".");
    for (int step = 0; step < 12; step++) {
        int next = end + sprintf(path + end, "/%s", ANY(NAMES));
        if (lstat(path, &found)) continue;
        int is_wanted = !type || (found.st_mode & S_IFMT) == type;
        if (is_wanted && (!S_ISDIR(found.st_mode) || random() % 2)) return 1;
        if (S_ISDIR(found.st_mode)) end = next;
    }
    return 0;
}

static int remove_one(const char *path, const struct stat *it, int kind, struct FTW *at) {
    remove(path);
    return 0;
}

static void write_some(int fd, long offset) {
    long len = size();
    if (pwrite(fd, noise + random() % 9999, len, offset) < 0) return;
}

static void change_data(int fd, int punches) {
    struct stat before;
    if (fstat(fd, &before) || !S_ISREG(before.st_mode)) return;
    long offset = size(), within = random() % (before.st_size + 1);
    switch (random() % 6) {
    case 0:
        return write_some(fd, offset);
    case 1:
        write_some(fd, before.st_size);
        fsync(fd);
        return;
    case 2:
        if (pwrite(fd, noise + offset, 1, within) < 0) return;
        futimens(fd, (struct timespec[]){before.st_atim, before.st_mtim});
        return;
    case 3:
        if (ftruncate(fd, offset)) return;
        return;
    case 4:
        if (punches) fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, within, offset + 1);
        return;
    case 5: {
        // The mapping outlives the call, and a storm's program dies with its page dirty.
        char *pages = mmap(0, within + 1, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
        if (pages != MAP_FAILED && within < before.st_size) pages[within] = noise[offset];
    }
    }
}

// Overlayfs has had `O_TMPFILE` only since Linux 6.10, under Docker too.
static int has_tmpfile(void) {
    struct utsname system;
    return !uname(&system) && strverscmp(system.release, "6.10") >= 0;
}

static void change(int punches) {
    char name[128], any[128], other[128], file[128], dir[128];
    if (!find(name, S_IFDIR) || random() % 6 == 0) strcpy(name, ".");
    sprintf(name + strlen(name), "/%s", ANY(NAMES));
    int has_any = find(any, 0), has_other = find(other, 0);
    int has_file = find(file, S_IFREG), has_dir = find(dir, S_IFDIR);
    int flags = O_RDWR | O_NOFOLLOW | O_NONBLOCK, fd = -1, choice = random() % 64, number = random();
    const char *xattr = ANY(XATTRS);
    int failed = 0;
    switch (choice) {
    case 0 ... 9:
        write_some(fd = open(name, flags | O_CREAT | O_TRUNC, 0644), 0);
        break;
    case 10 ... 23:
        if (has_file) change_data(fd = open(file, flags), punches);
        break;
    case 24 ... 30:
        failed = has_any && link(any, name);
        break;
    case 31:
        failed = symlink(number % 2 ? "nowhere" : "somewhere else", name);
        break;
    case 32:
        failed = mkfifo(name, 0644);
        break;
    case 33 ... 41:
        failed = mkdir(name, 0755);
        break;
    case 42 ... 45:
        failed = has_any && rename(any, name);
        break;
    case 46 ... 48:
        failed = has_dir && rename(dir, name);
        break;
    case 49 ... 50:
        failed = has_any && has_other && renameat2(AT_FDCWD, any, AT_FDCWD, other, RENAME_EXCHANGE);
        break;
    case 51 ... 55:
        failed = has_any && remove(any);
        break;
    case 56:
        failed = has_dir && number % 3 == 0 && nftw(dir, remove_one, 16, FTW_DEPTH | FTW_PHYS);
        break;
    case 57:
        failed = has_file && chmod(file, number & 0777);
        break;
    case 58:
        failed = has_any && lchown(any, number % 3, number / 3 % 3);
        break;
    case 59:
        failed = has_any && utimensat(AT_FDCWD, any, (struct timespec[]){{1}, {number, 7}},
                                      AT_SYMLINK_NOFOLLOW);
        break;
    case 60 ... 61:
        failed = has_any && lsetxattr(any, xattr, noise, number % 300, 0);
        break;
    case 62:
        failed = has_any && lremovexattr(any, xattr);
        break;
    case 63:
        if (!has_tmpfile()) break;
        write_some(fd = open(".", O_RDWR | O_TMPFILE, 0644), 0);
        sprintf(other, "/proc/self/fd/%d", fd);
        failed = linkat(AT_FDCWD, other, AT_FDCWD, name, AT_SYMLINK_FOLLOW);
    }
    (void)failed;
    close(fd);
}

static void storm(int kills) {
    pid_t programs[4] = {0};
    for (int turn = 0; turn < kills + 4; turn++) {
        pid_t *program = &programs[turn % 4];
        usleep(random() % 10000);
        if (*program) kill(*program, SIGKILL), waitpid(*program, 0, 0);
        if (turn < kills && (*program = fork()) == 0) {
            for (int count = 0; count < 2000; count++) change(0);
            _exit(0);
        }
    }
}

static unsigned long mix(unsigned long hash, const char *bytes, long len) {
    while (len-- > 0) hash = (hash ^ (unsigned char)*bytes++) * 0x100000001b3;
    return hash;
}

static int describe(const char *path, const struct stat *it, int kind, struct FTW *at) {
    unsigned long hash = 1;
    int fd = S_ISREG(it->st_mode) ? open(path, O_RDONLY) : -1;
    if (kind == FTW_NS || kind == FTW_DNR || (S_ISREG(it->st_mode) && fd < 0)) return perror(path), 1;
    for (long len; fd >= 0 && (len = read(fd, noise, sizeof noise)); hash = mix(hash, noise, len))
        if (len < 0) return perror(path), 1;
    close(fd);
    hash = mix(hash, noise, readlink(path, noise, sizeof noise));
    for (int index = 0; index < COUNT(XATTRS); index++) {
        long len = lgetxattr(path, XATTRS[index], noise, 4096);
        hash = mix(hash * 31 + len, noise, len);
    }
    int is_dir = S_ISDIR(it->st_mode);
    struct timespec changed = is_dir || llistxattr(path, noise, 4096) ? (struct timespec){0} : it->st_ctim;
    printf("%s %o,%lx,%ld,%ld %d,%d %ld.%ld %ld.%ld %lu\n", path, it->st_mode, hash,
           is_dir ? 0 : it->st_size, is_dir ? 0 : (long)it->st_nlink, it->st_uid, it->st_gid,
           it->st_mtime, it->st_mtim.tv_nsec, changed.tv_sec, changed.tv_nsec, it->st_ino);
    return 0;
}

int main(int count, char **words) {
    if (count == 2) return nftw(".", describe, 64, FTW_PHYS) != 0;
    umask(022);
    srandom(atoi(words[2]));
    for (int index = 0; index < sizeof noise; index++) noise[index] = random();
    if (!strcmp(words[1], "storm")) return storm(atoi(words[3])), 0;
    for (int left = atoi(words[3]); left > 0; left--) change(count > 4);
}
