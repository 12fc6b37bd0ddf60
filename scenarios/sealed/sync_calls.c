// Changes the file `argv[1]`, which has a page of zeroes, and syncs it in the way that its name says.
// Each way leaves an `x` at the start of that file.
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#define PAGE 4096
#define MUST(call) ({ long result = (long)(call); if (result == -1) err(1, #call); result; })

static _Alignas(PAGE) char page[PAGE];
static const char *name;

static int is(const char *way) { return !strcmp(name, way); }

static int opened(int flags) { return MUST(open(name, O_RDWR | flags)); }

static int written(int flags) {
    int fd = opened(flags);
    MUST(write(fd, page, PAGE));
    return fd;
}

static void write_with(int fd, int flags) { MUST(pwritev2(fd, &(struct iovec){page, PAGE}, 1, 0, flags)); }

static char *stored(void) {
    char *mapped = (char *)MUST(mmap(0, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, opened(0), 0));
    return memcpy(mapped, page, PAGE);
}

static void submit(int fd, int command, int flags) {
    struct iocb call = {.aio_fildes = fd, .aio_lio_opcode = command, .aio_rw_flags = flags}, *calls = &call;
    struct io_event done;
    aio_context_t context = 0;
    if (command == IOCB_CMD_PWRITE) call.aio_buf = (uintptr_t)page, call.aio_nbytes = PAGE;
    MUST(syscall(SYS_io_setup, 1, &context));
    MUST(syscall(SYS_io_submit, context, 1, &calls));
    MUST(syscall(SYS_io_getevents, context, 1, 1, &done, 0));
    if (done.res < 0) errx(1, "the call has failed with %lld", done.res);
}

static int source(void) {
    int fd = MUST(open("source", O_RDWR | O_CREAT, 0644));
    MUST(pwrite(fd, page, PAGE, 0));
    return fd;
}

static int directory(void) { return MUST(open(".", O_RDONLY)); }

int main(int count, char **words) {
    name = words[count - 1];
    memset(page, 'x', PAGE);
    if (is("fsync")) MUST(fsync(written(0)));
    else if (is("fdatasync")) MUST(fdatasync(written(0)));
    else if (is("fsync-read-only")) close(written(0)), MUST(fsync(open(name, O_RDONLY)));
    else if (is("fsync-opened-earlier")) {
        int early = MUST(open(name, O_RDONLY));
        close(written(0)), MUST(fsync(early));
    }
    else if (is("fsync-mapped")) stored(), MUST(fsync(opened(0)));
    else if (is("fsync-unmapped")) munmap(stored(), PAGE), MUST(fsync(opened(0)));
    else if (is("fsync-another")) close(written(0)), MUST(fsync(source()));
    else if (is("fsync-empty")) close(written(0)), MUST(fsync(creat("empty", 0644)));
    else if (is("fsync-unlinked")) {
        int other = source();
        close(written(0)), MUST(unlink("source")), MUST(fsync(other));
    }
    else if (is("fsync-mode")) close(written(0)), MUST(chmod("other", 0600)), MUST(fsync(open("other", 0)));
    else if (is("fdatasync-mode")) close(written(0)), MUST(chmod("other", 0600)), MUST(fdatasync(open("other", 0)));
    else if (is("fsync-directory")) close(written(0)), MUST(rename("other", "moved")), MUST(fsync(directory()));
    else if (is("fdatasync-directory")) close(written(0)), MUST(unlink("other")), MUST(fdatasync(directory()));
    else if (is("fsync-directory-opened-earlier")) {
        int early = directory();
        close(written(0)), MUST(unlink("other")), MUST(fsync(early));
    }
    else if (is("syncfs")) MUST(syncfs(written(0)));
    else if (is("syncfs-closed")) close(written(0)), MUST(syncfs(directory()));
    else if (is("syncfs-mapped")) stored(), MUST(syncfs(directory()));
    else if (is("syncfs-names")) close(source()), MUST(rename("source", name)), MUST(syncfs(directory()));
    else if (is("msync")) MUST(msync(stored(), PAGE, MS_SYNC));
    else if (is("O_SYNC")) written(O_SYNC);
    else if (is("O_DSYNC")) written(O_DSYNC);
    else if (is("O_SYNC-opened-later")) written(0), written(O_SYNC);
    else if (is("O_SYNC-append")) written(O_SYNC | O_APPEND | O_TRUNC);
    else if (is("O_SYNC-direct")) written(O_SYNC | O_DIRECT);
    else if (is("O_DSYNC-direct")) written(O_DSYNC | O_DIRECT);
    else if (is("O_SYNC-sendfile")) MUST(sendfile(opened(O_SYNC), source(), 0, PAGE));
    else if (is("O_SYNC-copy")) MUST(copy_file_range(source(), 0, opened(O_SYNC), 0, PAGE, 0));
    else if (is("RWF_SYNC")) write_with(opened(0), RWF_SYNC);
    else if (is("RWF_DSYNC")) write_with(opened(0), RWF_DSYNC);
    else if (is("RWF_DSYNC-direct")) write_with(opened(O_DIRECT), RWF_DSYNC);
    else if (is("aio-fsync")) submit(written(0), IOCB_CMD_FSYNC, 0);
    else if (is("aio-fdatasync")) submit(written(0), IOCB_CMD_FDSYNC, 0);
    else if (is("aio-O_DSYNC")) submit(opened(O_DSYNC), IOCB_CMD_PWRITE, 0);
    else if (is("aio-O_DSYNC-direct")) submit(opened(O_DSYNC | O_DIRECT), IOCB_CMD_PWRITE, 0);
    else if (is("aio-RWF_DSYNC-direct")) submit(opened(O_DIRECT), IOCB_CMD_PWRITE, RWF_DSYNC);
    else errx(2, "there is no such way");
}
