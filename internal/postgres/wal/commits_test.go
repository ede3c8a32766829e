package wal

import "testing"

func TestTooManyCommitsCountAsShownUntilTheOlderHalfHasAQuorum(t *testing.T) {
	var commits Commits
	var running []uint32
	for id := uint32(1); id <= maxCommits; id++ {
		commits, running = commits.With(Commit{ID: id, End: LSN(id)}), append(running, id)
	}
	if all, some := commits.LastShown(running, false), commits.LastShown(running[7:], false); all != 0 || some != 7 {
		t.Errorf("the last shown ends at %d with all running, and at %d with seven ended", all, some)
	}
	commits, running = commits.With(Commit{ID: maxCommits + 1, End: maxCommits + 1}), append(running, maxCommits+1)
	shown := commits.LastShown(running, false)
	if len(commits) > maxCommits || shown < maxCommits/2 || commits.After(shown).LastShown(running, false) != 0 {
		t.Errorf("%d commits are kept, and the last shown ends at %d", len(commits), shown)
	}
}
