// Command trap runs a plain server whose clients connect to it directly, but whose every send waits in the
// kernel until this process lets it go on. It checks nothing, so pgbench times the least that a guard with no hop could cost.
//
//	experiments/run trap postgres -D DATA -p 6003
package main

import (
	"log"
	"os"
	"os/exec"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

func main() {
	if len(os.Args) < 2 {
		log.Fatal("give the server's command")
	}
	listeners := make(chan uintptr)
	go func() {
		listener := <-listeners
		// From Linux 6.6, the sender and its judge then take turns on one processor.
		_, _, _ = unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_SET_FLAGS, unix.SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP)
		for range max(1, runtime.NumCPU()/2) {
			go allow(listener)
		}
	}()
	runtime.LockOSThread() // the filter is this thread's, and its children's
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_SENDTO, Jf: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		log.Fatal(err)
	}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER|unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW,
		uintptr(unsafe.Pointer(&unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})))
	if errno != 0 {
		log.Fatal(errno)
	}
	listeners <- listener
	server := exec.Command(os.Args[1], os.Args[2:]...)
	server.Stdout, server.Stderr = os.Stdout, os.Stderr
	if err := server.Run(); err != nil {
		log.Fatal(err)
	}
}

// allow lets every send go on. The words are those of the kernel's seccomp_notif and seccomp_notif_resp.
func allow(listener uintptr) {
	for {
		var send [10]uint64
		if _, _, errno := unix.RawSyscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&send))); errno != 0 {
			runtime.Gosched() // the runtime interrupts a raw call to ask for this
			continue
		}
		verdict := [3]uint64{send[0], 0, unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE << 32}
		_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&verdict)))
	}
}
