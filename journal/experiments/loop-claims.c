/* Times many processes that each set up loop devices at once. Run it as root.
 *
 * loop-claims SPREAD DIR PROCESSES DEVICES
 *
 * With a SPREAD of 1, a loser asks for the first free device again. DIR takes the disks' files. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/loop.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

/* Returns how many tries it took. */
static int claim(int control, int spread, const char *dir) {
    char block[4096] = {1}, path[64];
    int file = open(dir, O_TMPFILE | O_RDWR, 0600);
    ftruncate(file, 64L << 30);
    for (long at = 0; at < 10; at++) pwrite(file, block, sizeof block, at << 24);
    struct loop_config config = {.fd = file, .block_size = 4096};
    config.info.lo_flags = LO_FLAGS_AUTOCLEAR | LO_FLAGS_DIRECT_IO;
    for (int tries = 1; tries <= 1000; tries++) {
        int number = ioctl(control, LOOP_CTL_GET_FREE);
        if (spread > 1 && tries > 1) {
            for (int skipped = rand() % spread;; number++) {
                sprintf(path, "/sys/block/loop%d/loop", number);
                if (access(path, F_OK) && skipped-- == 0) break;
            }
            ioctl(control, LOOP_CTL_ADD, number);
        }
        sprintf(path, "/dev/loop%d", number);
        int device = open(path, O_RDWR);
        if (!ioctl(device, LOOP_CONFIGURE, &config)) return tries;
        close(device);
    }
    return 1000;
}

int main(int count, char **words) {
    int spread = atoi(words[1]), processes = atoi(words[3]), done[2], end[2], tries = 0, all = 0;
    pipe(done), pipe(end);
    double began = now();
    for (int process = 0; process < processes; process++) {
        if (fork()) continue;
        close(end[1]);
        srand(getpid());
        int control = open("/dev/loop-control", O_RDWR);
        for (int left = atoi(words[4]); left; left--) tries += claim(control, spread, words[2]);
        write(done[1], &tries, sizeof tries);
        return read(end[0], &tries, 1);
    }
    for (; processes; processes--) read(done[0], &tries, sizeof tries), all += tries;
    printf("%.0f ms, %d tries\n", (now() - began) * 1e3, all);
    close(end[1]);
    while (wait(0) > 0) {}
}
