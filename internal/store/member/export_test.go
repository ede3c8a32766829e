package member

import (
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
)

// Exposed has a member send its server once that runs.
func Exposed(o Options, to chan<- *etcdserver.EtcdServer) Options {
	o.started = func(server *etcdserver.EtcdServer) { to <- server }
	return o
}

// Doubtful makes a member take every request for a slow one.
func Doubtful(o Options) Options {
	o.slowRequest = time.Nanosecond
	return o
}

// Abrupt makes a member stop as if it had died.
func Abrupt(o Options) Options {
	o.abrupt = true
	return o
}

// Patient makes a member take no request for a slow one, so that only silence can depose its leader.
func Patient(o Options) Options {
	o.slowRequest = time.Hour
	return o
}
