package lab

import (
	"reflect"
	"testing"
)

// Each sample was written by that release, and must never be written again.
func TestLayoutOfEachReleaseIsLoaded(t *testing.T) {
	for _, release := range []string{"0.1", "0.2", "0.3"} {
		l, cfg, err := loadLayout("../released/testdata/" + release + "/lab")
		if err != nil {
			t.Fatal(err)
		}
		if got := l.config(); len(l.Topology.Shards()) != 1 || !reflect.DeepEqual(got.Cells, cfg.Cells) || !reflect.DeepEqual(got.Global, cfg.Global) {
			t.Errorf("the layout of %s has %d shards and gives %+v, but its configuration is %+v", release, len(l.Topology.Shards()), got, cfg)
		}
	}
}
