package disk

import (
	"os/exec"
	"testing"

	"cellmend/internal/disk/disktest"
)

func TestAnAppendSurvivesTheLossOfTheDisksCache(t *testing.T) {
	// These land on zeros, make more zeros, and lengthen the file.
	steps := []struct{ appends, length, reserve int }{{40, 150, 4 * block}, {3, 150, 8 * block}, {3, 5 * block, 0}}
	for last := range steps {
		disktest.Each(t, func(t *testing.T, d *disktest.Disk) {
			withLog(t, d.Dir, itself, func(r *logRig) {
				r.check(exec.Command("sync", "--file-system", d.Dir).Run())
				for _, step := range steps[:last+1] {
					r.check(r.append(step.length, step.reserve))
					for range step.appends {
						r.check(r.append(step.length, 0))
					}
				}
				d.Cut()
				d.Restore()
				r.compare()
				if l, ok := r.log.(*directLog); !ok || l.direct == nil || !l.direct.uncached {
					t.Skip("this kernel has no direct writes, so only plain ones were tried")
				}
			})
		})
	}
}
