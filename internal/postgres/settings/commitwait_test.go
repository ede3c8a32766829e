package settings

import "testing"

func TestAMisspeltChoiceOfWhereCommitsWaitIsRefused(t *testing.T) {
	for setting, refused := range map[string]bool{
		"cellmend.commit_wait=guard":  false,
		"Cellmend.Commit_Wait=Server": false,
		"commit_delay=10":             false,
		"cellmend.commit_wait=guards": true,
		"cellmend.commit_wait=":       true,
		"cellmend.commit_wiat=guard":  true,
		"cellmend.commitwait=guard":   true,
	} {
		if err := CheckCommitWait([]string{"work_mem=1MB", setting}); (err != nil) != refused {
			t.Errorf("%s gave %v", setting, err)
		}
	}
}
