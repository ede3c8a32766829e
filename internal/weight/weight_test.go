package weight_test

import (
	"testing"

	"cellmend/api"
	"cellmend/internal/weight"
)

func TestOnlyWhatStandsOutWeighsMoreThanOne(t *testing.T) {
	const tib = 1 << 40
	idle := []weight.Use{{Millicores: 2}, {Millicores: 3}, {}}
	heavy := []weight.Use{{Millicores: 400, DataBytes: tib}, {Millicores: 500, DataBytes: tib}, {Millicores: 600, DataBytes: tib}}
	for name, c := range map[string]struct {
		fleet       []weight.Use
		use         weight.Use
		busy, whole uint32
	}{
		"not measured":                  {nil, weight.Use{}, 1, 1},
		"a little use in an idle fleet": {idle, weight.Use{Millicores: 100, DataBytes: 1 << 30}, 1, 1},
		"a processor in an idle fleet":  {idle, weight.Use{Millicores: 1000}, 20, 20},
		"the only one at work":          {[]weight.Use{{}, {}, {Millicores: 1000}}, weight.Use{Millicores: 1000}, 20, 20},
		"twice the usual":               {heavy, weight.Use{Millicores: 1000, DataBytes: 2 * tib}, 1, 1},
		"eight times the usual":         {heavy, weight.Use{Millicores: 4000}, 8, 8},
		"large but quiet":               {heavy, weight.Use{DataBytes: 5 * tib}, 1, 5},
		"many writes":                   {idle, weight.Use{Writes: &api.WriteRate{PerSecond: 5000}}, 10, 10},
		"as many bytes of log":          {idle, weight.Use{Writes: &api.WriteRate{PerSecond: 5000, Bytes: true}}, 1, 1},
	} {
		scale := weight.ScaleOf(c.fleet)
		if busy, whole := scale.Busy(c.use), scale.Whole(c.use); busy != c.busy || whole != c.whole {
			t.Errorf("%s: it weighs %d and %d, not %d and %d", name, busy, whole, c.busy, c.whole)
		}
	}
}
