package courier

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	"sigs.k8s.io/yaml"
)

// render decodes one of the chart's objects, and refuses any field that Kubernetes does not have.
func render(t *testing.T, kind string, into any, values ...string) {
	t.Helper()
	if _, err := exec.LookPath("helm"); err != nil {
		t.Skip(err)
	}
	file := map[string]string{"DaemonSet": "nodes", "ConfigMap": "courier"}[kind]
	out, err := exec.CommandContext(t.Context(), "helm", "template", "shop", "../chart", "--show-only", "templates/"+file+".yaml", "--set", strings.Join(values, ",")).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	objects := strings.Split(string(out), "\n---\n")
	check(t, yaml.UnmarshalStrict([]byte(objects[slices.IndexFunc(objects, func(o string) bool { return strings.Contains(o, "\nkind: "+kind+"\n") })]), into))
}

func settingsWith(t *testing.T, values ...string) (s Settings) {
	var chart corev1.ConfigMap
	render(t, "ConfigMap", &chart, values...)
	check(t, yaml.UnmarshalStrict([]byte(chart.Data["settings.yaml"]), &s))
	return s
}

func TestOnlyAChangeToANodesPodChangesItsRevision(t *testing.T) {
	first := settingsWith(t, "image=first")
	for values, changes := range map[string]bool{
		"image=second": true, "image=second,databaseImage=first": false, "image=first,gateway.replicas=5": false, "image=first,nodes.resources.host.requests.cpu=2": true,
	} {
		if changed := settingsWith(t, values).Revision != first.Revision; changed != changes {
			t.Errorf("%s changes it: %t", values, changed)
		}
	}
}

func TestANodesPodNeedsNoRootAndNoAPIAndForgetsItsWitnesses(t *testing.T) {
	var ordinary, installer appsv1.DaemonSet
	var static corev1.Pod
	render(t, "DaemonSet", &ordinary, "nodes.makeFolders=false")
	render(t, "DaemonSet", &installer, "nodes.makeFolders=false", "nodes.staticPodDir=/manifests")
	check(t, yaml.UnmarshalStrict([]byte(installer.Spec.Template.Spec.Containers[0].Env[0].Value), &static))
	for _, pod := range []corev1.PodSpec{ordinary.Spec.Template.Spec, static.Spec} {
		if !*pod.SecurityContext.RunAsNonRoot || *pod.AutomountServiceAccountToken || len(pod.InitContainers) > 0 {
			t.Error("it has root or a token")
		}
		for _, c := range pod.Containers {
			if c.LivenessProbe != nil || c.Resources.Limits != nil || !slices.Contains(c.Command, "/run/witnesses") {
				t.Errorf("the container %s: %v", c.Name, c)
			}
		}
		witnesses := pod.Volumes[slices.IndexFunc(pod.Volumes, func(v corev1.Volume) bool { return v.Name == "witnesses" })]
		if witnesses.EmptyDir.Medium != corev1.StorageMediumMemory {
			t.Error("the witnesses are on the disk")
		}
		if slices.ContainsFunc(pod.Volumes, func(v corev1.Volume) bool { return v.HostPath == nil && v.EmptyDir == nil }) {
			t.Error("a volume needs the API")
		}
	}
}
