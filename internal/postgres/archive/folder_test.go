package archive

import (
	"errors"
	"path/filepath"
	"testing"

	"cellmend/internal/archivecmd"
	"cellmend/internal/backupplan"
)

// declaredPrimary leads a shard that has some settings declared.
type declaredPrimary struct {
	Replica
	declared []string
}

func (declaredPrimary) Log() Log { return Log{Leading: true} }

func (p declaredPrimary) Settings() (given, declared []string) { return nil, p.declared }

func TestAPrimaryDoesNotArchiveIntoARepositoryThatItsServerSeesOtherwise(t *testing.T) {
	a, volume, unseen := newArchive(t), "/", errors.New("the server has another folder there")
	a.checkSeen = func(folder string) error {
		if folder == volume {
			return unseen
		}
		return nil
	}
	for kind, want := range map[string]error{"posix": unseen, "s3": nil} {
		plan := backupplan.Plan{Repository: map[string]string{"type": kind, "path": filepath.Join(volume, "no-such-repository")}}
		settings := plan.For("s0001").Settings()
		var declared []string
		for name, value := range settings {
			declared = append(declared, name+"="+value)
		}
		a.replica = declaredPrimary{declared: declared}
		if err := a.review(t.Context(), archivecmd.Of(settings)); !errors.Is(err, want) {
			t.Errorf("a repository of the type %s gives %v", kind, err)
		}
	}
}
