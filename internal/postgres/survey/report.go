package survey

import (
	"cmp"
	"fmt"
	"io"
)

// Describe writes a server's role and replication.
func (s *Server) Describe(out io.Writer) {
	role := "primary"
	if s.Standby {
		role = "standby of " + cmp.Or(s.Source, "nothing")
	}
	fmt.Fprintf(out, "%s: %s, at %s; PostgreSQL %d, cluster %d, %d MiB\n", s.Addr, role, s.Position, s.Version, s.System, s.Bytes>>20)
	for _, f := range s.Followers {
		fmt.Fprintf(out, "  standby %q: %s, %s, %d bytes behind\n", f.Name, f.State, f.Sync, f.LagBytes)
	}
}

// Describe writes a line for each finding.
func (f *Findings) Describe(out io.Writer) {
	for _, text := range f.Blocks {
		fmt.Fprintln(out, "  BLOCKS:", text)
	}
	for _, text := range f.Changes {
		fmt.Fprintln(out, "  changes:", text)
	}
}
