package lab

import (
	"reflect"
	"testing"
)

// The sample was written by version 0.1, and must never be written again.
func TestLayoutOfTheFirstReleaseIsLoaded(t *testing.T) {
	l, cfg, err := loadLayout("../released/testdata/0.1/lab")
	if err != nil {
		t.Fatal(err)
	}
	if got := l.config(); len(l.Topology.Shards()) != 1 || !reflect.DeepEqual(got.Cells, cfg.Cells) || !reflect.DeepEqual(got.Global, cfg.Global) {
		t.Errorf("the layout has %d shards and gives %+v, but its configuration is %+v", len(l.Topology.Shards()), got, cfg)
	}
}
