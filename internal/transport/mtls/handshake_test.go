package mtls

import (
	"crypto/tls"
	"syscall"
	"testing"
	"time"

	"cellmend/internal/transport"
)

// BenchmarkFirstCall times a call on a new connection, with each key exchange. The CPU is that of both ends.
func BenchmarkFirstCall(b *testing.B) {
	used := func() time.Duration {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it can't fail for this process
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	for _, exchange := range []tls.CurveID{tls.X25519MLKEM768, tls.X25519, tls.CurveP256} {
		b.Run(exchange.String(), func(b *testing.B) {
			r := newRig(b)
			creds := r.fleet.Issue("a1", transport.RoleAgent, "a")
			before := used()
			for b.Loop() {
				d := NewDialer(creds, Options{})
				d.config.CurvePreferences = []tls.CurveID{exchange}
				r.expect(r.ping(d, patient), nil)
				d.Close()
			}
			b.ReportMetric(float64((used()-before).Microseconds())/float64(b.N), "cpu-µs/op")
		})
	}
}
