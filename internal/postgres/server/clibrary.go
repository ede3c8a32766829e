package server

import (
	"bytes"
	"context"
	"os/exec"
	"strings"
)

// CLibrarySetting gives the version of the C library that a server was started with, or nothing if that is not GNU's. The server
// itself tells it only for a locale whose order depends on it.
const CLibrarySetting = "cellmend.c_library"

func cLibrary(ctx context.Context) string {
	said, _ := exec.CommandContext(ctx, "getconf", "GNU_LIBC_VERSION").Output() // another library does not know that name
	return strings.TrimPrefix(string(bytes.TrimSpace(said)), "glibc ")
}
