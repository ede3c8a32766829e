package postgres

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

const (
	adoptedData = adopted + "/" + dataDir
	planFile    = "plan"
	// outsideRulesFile lies outside the data, so a whole copy leaves it alone.
	outsideRulesFile = "outside-rules"
)

// outsideRules is a pg_hba.conf that an adopted server had outside its data directory, with its escaped text at the time.
type outsideRules struct {
	Path string `json:"path"`
	Text string `json:"text"`
}

// adoptionPlan is what an Adoption leaves for its replica, and for its own next run.
type adoptionPlan struct {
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

func (p adoptionPlan) save(home *server.Home) error {
	return errors.Join(home.Put(filepath.Join(adopted, planFile), seal(p)), home.Sync("."))
}

// readAdoptionPlan returns nil if there is none.
func readAdoptionPlan(home *server.Home, dir string) (*adoptionPlan, error) {
	name := filepath.Join(dir, planFile)
	content, err := home.ReadFile(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	plan := new(adoptionPlan)
	if err == nil {
		err = unseal(home.Path(name), content, plan)
	}
	if err != nil {
		return nil, err
	}
	return plan, nil
}

// handOver is a replica's request to its Adoption. The answer is an error's text, or nothing.
type handOver struct {
	// Checkpoint is the last that the old primary wrote, for a standby to reach.
	Checkpoint wal.LSN `json:"checkpoint"`
	// Declined says that the replica does not want the data.
	Declined bool `json:"declined"`
}

// expectAdoption takes up the plan of an empty replica. It fails if nobody is
// there to carry it out, so that no bootstrap stops the old primary meanwhile.
func (e *Engine) expectAdoption() error {
	plan, err := readAdoptionPlan(e.home, adopted)
	if e.set(func() { e.adoption = plan }); plan == nil || plan.Handed {
		return err
	}
	conn, err := e.home.DialPort(e.life, server.AdoptionPort)
	if err != nil {
		return fmt.Errorf("this replica is to adopt %s: run cellmend-postgres adopt again, or release to give that up: %w", plan.PGData, err)
	}
	return conn.Close()
}

// askAdoption returns once the data is the replica's, unless the request declines it.
func (e *Engine) askAdoption(request handOver) error {
	handed := func() bool { plan, _ := readAdoptionPlan(e.home, adopted); return plan != nil && plan.Handed }
	if handed() {
		return nil
	}
	conn, err := e.home.DialPort(e.life, server.AdoptionPort)
	if err != nil {
		return fmt.Errorf("cellmend-postgres adopt is not running: %w", err)
	}
	defer conn.Close()
	if err := json.NewEncoder(conn).Encode(request); err != nil || request.Declined {
		return err
	}
	if answer, err := io.ReadAll(conn); !handed() {
		return errors.Join(fmt.Errorf("cellmend-postgres adopt did not hand over the data: %s", answer), err)
	}
	return nil
}
