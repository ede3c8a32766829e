package integrity

import (
	"testing"

	"cellmend/internal/postgres/sealed/sealedtest"
)

func TestTheReleasedExtentsFileIsReadWhole(t *testing.T) {
	sealedtest.ReadWhole(t, "../testdata/0.3/extents", new(storedExtents))
}
