package server

import "golang.org/x/sys/unix"

// sysAccess is the system call behind access(2), and accessPathArg the place of the path among its arguments.
const sysAccess, accessPathArg = unix.SYS_ACCESS, 0
