//go:build !unix

package lobby

import "math"

func maxFiles() uint64 { return math.MaxUint64 }
