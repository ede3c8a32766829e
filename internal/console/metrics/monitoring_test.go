package metrics_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"cellmend/internal/console/metrics"
)

const root = "../../../"

func read(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(root + path)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func TestAlertsAndPanelsUseOnlyMetricsThatExist(t *testing.T) {
	grafana := read(t, "monitoring/grafana.json")
	if !json.Valid([]byte(grafana)) {
		t.Error("grafana.json is not JSON")
	}
	all := append(metrics.Catalogue(), metrics.ShardCatalogue()...)
	for _, name := range regexp.MustCompile(`cellmend_\w+`).FindAllString(read(t, "monitoring/alerts.yml")+grafana, -1) {
		if !slices.ContainsFunc(all, func(m metrics.Metric) bool { return m.Name == strings.TrimSuffix(name, "_bucket") }) {
			t.Errorf("there is no metric %s", name)
		}
	}
}

func TestEveryAlertHasAProcedureAndATest(t *testing.T) {
	runbook, tests := read(t, "docs/runbook.md"), read(t, "monitoring/alerts_test.yml")
	alerts := regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(read(t, "monitoring/alerts.yml"), -1)
	if len(alerts) == 0 {
		t.Fatal("no alerts found")
	}
	for _, alert := range alerts {
		if !strings.Contains(runbook, "\n### "+alert[1]+"\n") || !strings.Contains(tests, alert[1]) {
			t.Errorf("%s lacks a section of the runbook, or a test", alert[1])
		}
	}
}

func TestPromtoolAcceptsTheRules(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not installed")
	}
	for _, args := range []string{"check rules alerts.yml", "test rules alerts_test.yml", "check config --syntax-only prometheus.yml"} {
		promtool := exec.CommandContext(t.Context(), "promtool", strings.Fields(args)...)
		promtool.Dir = root + "monitoring"
		if output, err := promtool.CombinedOutput(); err != nil {
			t.Errorf("promtool %s: %v\n%s", args, err, output)
		}
	}
}
