package integrity

import (
	"context"
	"maps"
	"math"

	"cellmend/internal/postgres/wal"
)

// HandOver returns the content of ExtentsFile for a whole copy that has been read, and whose replay begins at redo.
// So its receiver knows what its pages must hold. One in use that was read as zeros, and that replay would not write, joins the losses.
func (c *Checker) HandOver(ctx context.Context, redo wal.LSN, zeros map[wal.File]wal.Blocks) ([]byte, error) {
	if err := c.opts.Replica.Drain(ctx); err != nil {
		return nil, err
	}
	v, x := c.opts.Replica.Snapshot(), &extents{c: c, version: c.opts.Home.Version(c.opts.Data), awaited: true}
	if !v.Sound {
		return nil, wal.ErrRewritten
	}
	if known, err := x.load(v, false); err != nil {
		return nil, err
	} else if !known {
		x.least, x.settled = wal.Extents{}, redo
	}
	if err := x.settle(ctx, v, redo, math.MaxInt64); err != nil {
		return nil, err
	}
	lost := map[wal.File]wal.Blocks{}
	for file, blocks := range zeros {
		if used := blocks.Within(x.least[file].Used); len(used) > 0 {
			lost[file] = used
		}
	}
	if err := c.excuseRewritten(ctx, v, redo, lost); err != nil {
		return nil, err
	}
	// Damage that an operator has accepted must not keep the shard from getting its replicas back.
	var accepted bool
	if c.locked(func() { accepted = c.accepted || c.waived && v.Leading }); accepted || len(lost) == 0 {
		maps.DeleteFunc(x.least, func(file wal.File, _ wal.Extent) bool { return lost[file] != nil })
		return x.encode(), nil
	}
	files, err := c.opts.Home.OpenFiles(ctx, c.opts.Data)
	if err != nil {
		return nil, err
	}
	var found []Loss
	for file, blocks := range lost {
		found = append(found, flaw{Page: wal.Page{File: file, Block: blocks[0].From}, fault: invalid}.loss(files))
	}
	return x.encode(), c.Amend(func(l *Losses) { l.add(found...) })
}

// excuseRewritten takes out of pages those that the log writes or cuts off, from an address on. It leaves no file that has none.
func (c *Checker) excuseRewritten(ctx context.Context, v Snapshot, from wal.LSN, pages map[wal.File]wal.Blocks) error {
	if len(pages) == 0 {
		return nil
	}
	uncut := wal.Extents{}
	for file, blocks := range pages {
		uncut[file] = wal.Extent{Pages: math.MaxUint32, Used: blocks}
	}
	err := c.readLog(ctx, v, from, v.End, func(records []byte, at wal.LSN) bool {
		uncut.Shrink(v.Log.Size, records, at)
		v.Log.Size.Written(records, at, func(page wal.Page) {
			if extent := uncut[page.File]; extent.Used.Remove(page.Block) {
				uncut[page.File] = extent
			}
		})
		c.opts.Replica.Advance()
		return true
	})
	clear(pages)
	for file, extent := range uncut {
		if len(extent.Used) > 0 {
			pages[file] = extent.Used
		}
	}
	return err
}
