package main

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"cellmend/api"
	"cellmend/cmd/internal/labcmd"
	"cellmend/internal/console"
	"cellmend/internal/console/metrics"
	"cellmend/internal/fault"
)

var updateReference = flag.Bool("update", false, "rewrite docs/reference.md")

const (
	referencePath = "../../docs/reference.md"
	regenerate    = "go test ./cmd/cellmend -run TestReference -update"
)

func TestReferenceIsCurrent(t *testing.T) {
	want := reference()
	if *updateReference {
		if err := os.WriteFile(referencePath, []byte(want), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if got, err := os.ReadFile(referencePath); err != nil || string(got) != want {
		t.Errorf("docs/reference.md is out of date (%v): run `%s`", err, regenerate)
	}
}

func TestEveryCommandHasAnExample(t *testing.T) {
	for _, command := range commandsUnder(newRoot(labcmd.Commands())) {
		if command.Runnable() && command.Example == "" {
			t.Errorf("%s has none", command.CommandPath())
		}
	}
}

// commandsUnder lists the commands that --help shows, depth first.
func commandsUnder(parent *cobra.Command) []*cobra.Command {
	var all []*cobra.Command
	for _, command := range parent.Commands() {
		if command.IsAvailableCommand() {
			all = append(append(all, command), commandsUnder(command)...)
		}
	}
	return all
}

func reference() string {
	var page strings.Builder
	write := func(format string, args ...any) { fmt.Fprintf(&page, format+"\n", args...) }
	row := func(cells ...string) {
		for i, cell := range cells {
			cells[i] = strings.ReplaceAll(cell, "|", `\|`)
		}
		write("| %s |", strings.Join(cells, " | "))
	}
	header := func(titles ...string) {
		write("")
		row(titles...)
		write("|%s", strings.Repeat(" --- |", len(titles)))
	}
	code := func(s string) string { return "`" + s + "`" }

	write("# Reference\n\n[Commands](#commands), [faults](#faults), [waits](#waits) and [metrics](#metrics), generated from the code by\n`%s`.", regenerate)
	write("\n## Commands\n\n`cellmend completion bash` (or `zsh`, `fish`) prints a completion script, which also completes the fleet's names.")
	commands := commandsUnder(newRoot(labcmd.Commands()))
	header("Command", "What it does")
	for _, c := range commands {
		row(fmt.Sprintf("[%s](#%s)", c.CommandPath(), strings.ReplaceAll(c.CommandPath(), " ", "-")), c.Short)
	}
	for _, c := range commands {
		write("\n### %s\n\n```text\n%s\n", c.CommandPath(), c.UseLine())
		write("%s", strings.TrimSpace(cmp.Or(c.Long, c.Short)))
		if workers := c.Flags().Lookup("workers"); workers != nil {
			workers.DefValue = "one for each core" // the page must be the same on every machine
		}
		if flags := c.NonInheritedFlags().FlagUsages() + c.InheritedFlags().FlagUsages(); flags != "" {
			write("\nFlags:\n%s", strings.TrimRight(flags, "\n"))
		}
		if c.Example != "" {
			write("\nExamples:\n%s", c.Example)
		}
		write("```")
	}

	write("\n## Faults\n\nA replica's fault is the first of the code's table whose test it meets. A full or stalled disk is listed beside that, and so is lag beside a report that waits for a person. A shard shows its first fault, and an agent acts on the first that it can.")
	for _, scope := range []api.Scope{api.Scope_SCOPE_REPLICA, api.Scope_SCOPE_SHARD, api.Scope_SCOPE_REPORT} {
		write("\n### Scope: %s\n\nLock: %s.", api.Word(scope), console.LockOf(scope))
		header("Fault", "Test", "Remedy", "If it stays open")
		for _, e := range fault.Table() {
			if e.Scope == scope {
				var remedies []string
				for _, remedy := range e.Remedies() {
					remedies = append(remedies, string(remedy))
				}
				row(code(e.Name), e.Test, strings.Join(remedies, "; failing that, "), e.Advice)
			}
		}
	}

	write("\n## Waits\n\nAn open fault waits for one of these. `cellmend faults` gives it in words, and the metrics as the label `wait`.")
	header("Wait", "What you can do")
	for wait := range api.Wait(len(api.Wait_name)) {
		row(code(api.Word(wait)), console.NextStep(wait))
	}

	write("\n## Metrics\n\nEach agent serves these at `/metrics`, with the Go client's usual `go_*` and `process_*`.")
	header("Metric", "Type", "Labels", "Meaning")
	for _, m := range metrics.Catalogue() {
		row(code(m.Name), m.Type, strings.Join(m.Labels, ", "), m.Help)
	}
	write("\nIt serves these at `/metrics/shards`.")
	header("Metric", "Type", "Labels", "Meaning")
	for _, m := range metrics.ShardCatalogue() {
		row(code(m.Name), m.Type, strings.Join(m.Labels, ", "), m.Help)
	}
	return page.String()
}

func TestEachOfTheLabsCommandsIsPassedOn(t *testing.T) {
	commands := labcmd.Commands()
	if len(commands) != len(labSummaries) {
		t.Errorf("%s has %d commands, and %d are passed to it", labProgram, len(commands), len(labSummaries))
	}
	for _, command := range commands {
		if labSummaries[command.Name()] != command.Short {
			t.Errorf("the help says %q of %s", labSummaries[command.Name()], command.Name())
		}
	}
}
