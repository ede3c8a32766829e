package adopt

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"cellmend/internal/postgres/hba"
	"cellmend/internal/postgres/sealed"
	"cellmend/internal/postgres/server"
)

// outsideRulesFile is in the home of each replica that has adopted a server. It lies outside the data, so a whole copy leaves it alone.
const outsideRulesFile = "outside-rules"

// roleRejected comes before the rules of a released server whose data has the guard's superuser.
const roleRejected = "local all,replication " + server.GuardRole + " reject\nhost all,replication " + server.GuardRole + " all reject\n"

// withoutRejection takes out those lines, if an earlier release has left them.
func withoutRejection(rules string) string { return strings.TrimPrefix(rules, roleRejected) }

// outsideRules is a pg_hba.conf that an adopted server had outside its data directory, with its escaped text at the time.
type outsideRules struct {
	Path string `json:"path"`
	Text string `json:"text"`
}

func readOutsideRules(home *server.Home, data string) (outsideRules, error) {
	origin := outsideRules{Path: home.Carried(data, "hba_file")}
	content, err := home.ReadFile(outsideRulesFile)
	if err != nil {
		return origin, nil //nolint:nilerr // version 0.2 left none
	}
	return origin, sealed.Decode(home.Path(outsideRulesFile), content, &origin)
}

// checkInheritedRules refuses if rules of an earlier primary are in force, which only a guard applies.
func checkInheritedRules(home *server.Home) error {
	inherited := filepath.Join(currentData, hba.InheritedFile)
	if has, err := home.Exists(inherited); !has {
		return err
	}
	return fmt.Errorf("the server would lack the access rules in %s, which are in force: bring over what should stay into %s beside it, "+
		"delete that list, and run this again", home.Path(inherited), server.RulesFile)
}

// checkOutsideRules refuses if the released server would go back to a pg_hba.conf that lacks the edits made since its adoption.
func checkOutsideRules(home *server.Home) error {
	origin, err := readOutsideRules(home, currentData)
	if err != nil {
		return err
	}
	outside, err := os.ReadFile(origin.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	inForce := filepath.Join(currentData, server.RulesFile)
	inside, unread := home.ReadFile(inForce)
	if err := errors.Join(err, unread); err != nil {
		return err
	}
	rules := withoutRejection(string(inside))
	if rules == withoutRejection(string(outside)) || rules == withoutRejection(hba.Unescape(origin.Text)) {
		return nil
	}
	return fmt.Errorf("the server would go back to the access rules in %s, which are not those in force: "+
		"copy %s over that file, and run this again",
		origin.Path, home.Path(inForce))
}

// rejectRole keeps the guard's role out of data in which it can't be changed, such as a standby's.
// It returns the file that the server will read.
func (r *Release) rejectRole(data string) (path string, err error) {
	origin, err := readOutsideRules(r.home, data)
	if err != nil {
		return "", err
	}
	rejecting := func(rules []byte) []byte { return []byte(roleRejected + withoutRejection(string(rules))) }
	inside := filepath.Join(data, server.RulesFile)
	if rules, err := r.home.ReadFile(inside); err == nil {
		path = filepath.Join(r.PGData, server.RulesFile)
		if err := r.home.Put(inside, rejecting(rules)); err != nil {
			return "", err
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	rules, err := os.ReadFile(origin.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return path, nil
	} else if err != nil {
		return "", err
	}
	// It is written in place, so that it keeps its owner, its mode and any links.
	file, err := os.OpenFile(origin.Path, os.O_WRONLY, 0)
	if err != nil {
		return "", err
	}
	_, err = file.Write(rejecting(rules))
	return origin.Path, errors.Join(err, file.Sync(), file.Close())
}
