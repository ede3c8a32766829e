package wal

import "testing"

func TestTooManyCommitsCountAsShownUntilTheOlderHalfHasAQuorum(t *testing.T) {
	var commits Commits
	var running []uint32
	for id := uint32(1); id <= maxCommits; id++ {
		commits, running = commits.With(Commit{id, LSN(id)}), append(running, id)
	}
	if all, some := commits.LastShown(running), commits.LastShown(running[7:]); all != 0 || some != 7 {
		t.Errorf("the last shown ends at %d with all running, and at %d with seven ended", all, some)
	}
	commits, running = commits.With(Commit{maxCommits + 1, maxCommits + 1}), append(running, maxCommits+1)
	shown := commits.LastShown(running)
	if len(commits) > maxCommits || shown < maxCommits/2 || commits.After(shown).LastShown(running) != 0 {
		t.Errorf("%d commits are kept, and the last shown ends at %d", len(commits), shown)
	}
}
