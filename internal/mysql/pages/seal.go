package pages

import (
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A seal is no part of a file's content or size, so no copy has it, and InnoDB does not see it. The file system frees it
// when the file is cut short, which InnoDB never does. A file that grows so far keeps the block as its own.
const sealAt, sealBytes = 1 << 40, 4096

// seal does nothing on a file system that can't reserve blocks, which sealed then shows.
func seal(path string) {
	// A child that was forked meanwhile would close the file later, which would pass for another writer.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	if file, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
		_, _ = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, sealAt, sealBytes), file.Close()
	}
}

// sealed fails on a file system that does not say which blocks a file has.
func sealed(file *os.File) (bool, error) {
	// This is FS_IOC_FIEMAP, with no room for extents, so that it only counts them.
	const countExtents = 0xc020660b
	extents := struct {
		start, length  uint64
		_, found, _, _ uint32
	}{start: sealAt, length: sealBytes}
	_, _, failure := unix.Syscall(unix.SYS_IOCTL, file.Fd(), countExtents, uintptr(unsafe.Pointer(&extents)))
	if failure == 0 {
		return extents.found > 0, nil
	}
	// A tmpfs has no extents. Its blocks are pages of the kernel's cache.
	if system := new(unix.Statfs_t); unix.Fstatfs(int(file.Fd()), system) != nil || system.Type != unix.TMPFS_MAGIC {
		return false, failure
	}
	var pages unix.Cachestat_t
	err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{Off: sealAt, Len: sealBytes}, &pages, 0)
	return pages.Cache+pages.Evicted > 0, err
}
