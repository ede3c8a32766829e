package server

import (
	"encoding/binary"
	"fmt"
	"os"
)

// A peek and a poll share their code, so no variable of the server's tells them apart. But the executor passes each a record of the
// call, FunctionCallInfo, which leads to the function's address, and it needs that record again afterwards. So a pointer to the record
// is on the stack: in the executor's frame, or among the registers that the decoding function has saved just below that.
// The decoding function's own frame is found by its error handler, which is the backend's innermost.

const (
	// handlerSize is that of a sigjmp_buf. Most of one is never written, so it may hold the pointers of earlier calls.
	handlerSize = 200
	// framesSize covers the rest of the decoding function's frame, and its caller's.
	framesSize = 384
)

// mayBeInPoll reports whether a backend's decoding was called as a poll, or its memory can't be opened.
func mayBeInPoll(pid uint32, v decodingVariables) bool {
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", pid))
	if err != nil {
		return true
	}
	defer memory.Close()
	follow := func(address int64) int64 {
		var word [8]byte
		_, _ = memory.ReadAt(word[:], address) // most words are no pointers, and so lead to zero
		return int64(binary.NativeEndian.Uint64(word[:]))
	}
	frames := follow(v.handler) + handlerSize
	for at := frames; at < frames+framesSize; at += 8 {
		// The record begins with flinfo, which begins with fn_addr. Its third word is resultinfo, which the caller keeps in its frame.
		call := follow(at)
		if result := follow(call + 16); result < frames || result >= frames+framesSize {
			continue
		}
		if function := follow(follow(call)); function == v.poll || function == v.binaryPoll {
			return true
		}
	}
	return false
}
