package member

import "time"

// Doubtful makes a member take every request for a slow one.
func Doubtful(o Options) Options {
	o.slowRequest = time.Nanosecond
	return o
}
