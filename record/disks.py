"""Disks that lose what was not flushed when their power is cut. They need root, and a mount namespace of the caller's own.

Each is ext4 on a loop device, which is on a second one, which is on an image in memory. The second one's page cache stands for
a disk's own cache, since only a flush takes a write on to the image."""

import fcntl, os, subprocess


def run(*words):
    return subprocess.run(words, check=True, capture_output=True, text=True).stdout.strip()


def new_image():
    fd = os.memfd_create("disk", os.MFD_ALLOW_SEALING | os.MFD_CLOEXEC)
    return fd, f"/proc/{os.getpid()}/fd/{fd}"


class Disk:
    def __init__(self, folder):
        """Moves a folder that nothing is using to a disk of its own."""
        self.folder, (self.fd, self.image) = folder, new_image()
        run("mkfs.ext4", "-q", "-J", "size=16", "-E", "lazy_itable_init=1,lazy_journal_init=1", "-N", "60000", self.image, "3G")
        os.rename(folder, folder + ".was")
        os.mkdir(folder)
        self.mount()
        os.rmdir(folder + "/lost+found")
        run("cp", "-a", "--sparse=always", folder + ".was/.", folder)
        run("rm", "-r", folder + ".was")
        run("sync", "--file-system", folder)

    def mount(self):
        lower = run("losetup", "--find", "--show", self.image)
        upper = run("losetup", "--find", "--show", lower)
        try:
            run("mount", "-o", "noinit_itable,noauto_da_alloc,discard", upper, self.folder)
        finally:
            run("losetup", "--detach", upper, lower)  # The kernel puts this off until they are unused, so none outlasts the run.

    def cut(self):
        """Shutting the file system down would not do, since ext4 flushes the disk as it gives up its journal."""
        fcntl.fcntl(self.fd, fcntl.F_ADD_SEALS, fcntl.F_SEAL_WRITE)

    def restore(self):
        """Mounts what the cut has left."""
        run("umount", "--lazy", self.folder)
        (old, left), (self.fd, self.image) = (self.fd, self.image), new_image()
        run("cp", "--sparse=always", left, self.image)
        os.close(old)
        self.mount()
