package slots

import (
	"context"
	"path/filepath"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/stream"
)

// A slot keeps the catalog rows that its own state needs, but the published state is older. So a primary has one more slot,
// server.CatalogSlot, which it moves only after it has published.

func (k *Keeper) holdsCatalog() bool {
	_, missing := k.home.Stat(filepath.Join(k.data, server.SlotsDir, server.CatalogSlot)) // reading the slots reports a failure
	return missing == nil
}

// holdCatalog moves the guard's hold to xmin, or ends it if that is 0. It notes the outcome in the reading.
func (k *Keeper) holdCatalog(ctx context.Context, r *reading, xmin server.XID) error {
	if xmin == 0 && r.holder {
		_, err := k.row(ctx, "select pg_drop_replication_slot('"+server.CatalogSlot+"')")
		return err
	}
	if xmin == 0 || xmin == r.held {
		return nil
	}
	if !r.holder {
		if _, err := k.row(ctx, "select pg_create_physical_replication_slot('"+server.CatalogSlot+"')"); err != nil {
			return err
		}
		r.holder = true
	}
	limited, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	conn, err := k.home.Connect(limited, server.Local+" replication=true application_name=cellmend")
	if err != nil {
		return err
	}
	defer conn.Close(limited)
	if err := stream.HoldCatalog(limited, conn, server.CatalogSlot, r.end, r.widen(xmin), r.lacks(xmin)); err != nil {
		return err
	}
	// The server ignores feedback that it can't use, and says nothing.
	now, err := k.ask(ctx)
	r.held = now.held
	return err
}
