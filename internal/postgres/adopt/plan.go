package adopt

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"cellmend/internal/postgres/sealed"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/survey"
	"cellmend/internal/postgres/wal"
)

// The names in a replica's home that it shares with this package.
const (
	// HomeDir is the home, within the replica's data directory.
	HomeDir = "postgres"
	// Current holds the replica's data and log.
	Current = "current"
	// Adopted holds the plan and the data, until the replica renames it to Current.
	Adopted = "adopted"
	// DataDir is the server's data directory, within either.
	DataDir = "data"

	adoptedData, currentData = Adopted + "/" + DataDir, Current + "/" + DataDir
	planFile                 = "plan"
	// releasedDir keeps what is left of Current or Adopted once the data has gone.
	releasedDir = "released"
)

// Plan is what an Adoption leaves for its replica, and for its own next run.
type Plan struct {
	PGData  string `json:"pgdata"`
	System  uint64 `json:"system"`
	Standby bool   `json:"standby"`
	Bytes   uint64 `json:"bytes"`
	// Standbys is the most that the server was seen streaming to.
	Standbys int `json:"standbys,omitempty"`
	// Slots are dropped. Rules and Settings are written into the data directory.
	Slots    []string `json:"slots"`
	Rules    string   `json:"rules"`
	Settings []string `json:"settings"`
	// Meaning is the server's. Once a standby's data has been handed over, it is its primary's.
	Meaning survey.Meaning `json:"meaning,omitempty"`
	// Altered names those of Meaning that ALTER SYSTEM had set.
	Altered []string `json:"altered,omitempty"`
	// RulesPath is where the server reads Rules, unless RulesInside says that this is in its data directory.
	RulesPath   string `json:"rules_path,omitempty"`
	RulesInside bool   `json:"rules_inside,omitempty"`
	// Secret is set once a primary's server has the guard's role, with this password.
	Secret server.Secret `json:"secret"`
	// HadRole says that the server had that role before, from an earlier adoption.
	HadRole bool `json:"had_role"`
	// Handed says that the data is the replica's.
	Handed bool `json:"handed"`
}

func (p Plan) save(home *server.Home) error {
	return errors.Join(home.Put(filepath.Join(Adopted, planFile), sealed.Encode(p)), home.Sync("."))
}

// ReadPlan returns the plan in Adopted or Current, or nil if there is none.
func ReadPlan(home *server.Home, dir string) (*Plan, error) {
	name := filepath.Join(dir, planFile)
	content, err := home.ReadFile(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	plan := new(Plan)
	if err == nil {
		err = sealed.Decode(home.Path(name), content, plan)
	}
	if err != nil {
		return nil, err
	}
	return plan, nil
}

// Request is what a replica asks of its Adoption. The answer is an error's text, or empty on success.
type Request struct {
	// Checkpoint is the last that the old primary wrote, for a standby to reach.
	Checkpoint wal.LSN `json:"checkpoint"`
	// Declined says that the replica does not want the data.
	Declined bool `json:"declined"`
	// Settings are those, each name=value, that the replica will give the server.
	Settings []string `json:"settings,omitempty"`
	// Meaning and Altered are the old primary's, for a standby to take over.
	Meaning survey.Meaning `json:"meaning,omitempty"`
	Altered []string       `json:"altered,omitempty"`
}

// Expect returns the plan of an empty replica, if it has one. It fails if nobody is
// there to carry that out, so that no bootstrap stops the old primary meanwhile.
func Expect(ctx context.Context, home *server.Home) (*Plan, error) {
	plan, err := ReadPlan(home, Adopted)
	if plan == nil || plan.Handed {
		return plan, err
	}
	conn, err := home.DialPort(ctx, server.AdoptionPort)
	if err != nil {
		return plan, fmt.Errorf("this replica is to adopt %s: run cellmend-postgres adopt again, or release to give that up: %w", plan.PGData, err)
	}
	return plan, conn.Close()
}

// Ask returns the final plan once the data is the replica's, unless the request declines it.
func Ask(ctx context.Context, home *server.Home, request Request) (*Plan, error) {
	if plan, err := ReadPlan(home, Adopted); err != nil || plan != nil && plan.Handed {
		return plan, err
	}
	conn, err := home.DialPort(ctx, server.AdoptionPort)
	if err != nil {
		return nil, fmt.Errorf("cellmend-postgres adopt is not running: %w", err)
	}
	defer conn.Close()
	if err := json.NewEncoder(conn).Encode(request); err != nil || request.Declined {
		return nil, err
	}
	answer, unanswered := io.ReadAll(conn)
	plan, err := ReadPlan(home, Adopted)
	if plan == nil || !plan.Handed {
		return nil, errors.Join(fmt.Errorf("cellmend-postgres adopt did not hand over the data: %s", answer), unanswered, err)
	}
	return plan, nil
}
