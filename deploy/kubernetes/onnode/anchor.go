package onnode

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"cellmend/deploy/kubernetes/complaint"
	"cellmend/deploy/kubernetes/parcel"
	"cellmend/internal/sched"
)

const lookEvery = 200 * time.Millisecond

// Anchor copies a node's Secret, and the programs of its own image, to the node's disk.
type Anchor struct {
	Disk Disk
	// Secret and Programs are folders, and Image names where the programs came from.
	Secret, Programs, Image string
}

// Run delivers until ctx ends.
func (a Anchor) Run(ctx context.Context) {
	var said complaint.Last
	for ok := true; ok; ok = sched.Rest(ctx, lookEvery) {
		said.Log("nothing was delivered", a.Deliver())
	}
}

// Deliver brings the disk up to date.
func (a Anchor) Deliver() error {
	for _, role := range []parcel.Role{parcel.Control, parcel.Host} {
		sealed, next, err := readDelivery(filepath.Join(a.Secret, string(role)))
		if err != nil {
			return err
		}
		// The courier looks for these too, but only on the nodes that answer it.
		switch _, last, err := readDelivery(a.Disk.delivery(role)); {
		case err != nil: // a new node has none
		case last.Fleet != next.Fleet:
			return errors.New("this node has the data of an earlier fleet of the same name: restore that fleet's Secret, or empty its folder on the node")
		case last.Moves > next.Moves:
			return errors.New("the fleet's Secret is from before some of its parts moved: restore a later copy")
		}
		if err := parcel.WriteFile(a.Disk.delivery(role), sealed, 0o600); err != nil {
			return err
		}
	}
	if stamp, _ := os.ReadFile(a.Disk.stamp()); string(stamp) == a.Image { // a new node has none
		return nil
	}
	programs, err := parcel.ReadFiles(a.Programs)
	if err != nil {
		return err
	}
	// Each is replaced at its path, as a package does it, since running replicas start their program again for some jobs.
	for name, program := range programs {
		if name != "cellmend-kube" {
			if err := parcel.WriteFile(a.Disk.program(name), program, 0o755); err != nil {
				return err
			}
		}
	}
	slog.Info("installed the programs", "image", a.Image)
	return parcel.WriteFile(a.Disk.stamp(), []byte(a.Image), 0o600)
}

func readDelivery(path string) (sealed []byte, d parcel.Delivery, err error) {
	if sealed, err = os.ReadFile(path); err != nil {
		return nil, d, err
	}
	if err := parcel.Open(sealed, &d); err != nil {
		return nil, d, fmt.Errorf("%s: %w", path, err)
	}
	return sealed, d, nil
}
