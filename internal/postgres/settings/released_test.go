package settings

import (
	"testing"

	"cellmend/internal/postgres/sealed/sealedtest"
)

func TestTheReleasedDeclarationFileIsReadWhole(t *testing.T) {
	sealedtest.ReadWhole(t, "../testdata/0.3/declaration", new(declaration))
}
