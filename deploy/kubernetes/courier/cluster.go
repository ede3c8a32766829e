package courier

import (
	"context"
	"fmt"
	"regexp"
	"strings"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/informers"
	"k8s.io/client-go/kubernetes"
	typedcorev1 "k8s.io/client-go/kubernetes/typed/core/v1"
	listers "k8s.io/client-go/listers/core/v1"
	"k8s.io/client-go/tools/cache"
)

// The chart has these labels and annotations too.
const (
	instanceLabel  = "app.kubernetes.io/instance"
	componentLabel = "app.kubernetes.io/component"
	// heldLabel is "true" on the pods that the disruption budget covers.
	heldLabel          = "cellmend/held"
	revisionAnnotation = "cellmend/revision"
	deliveryAnnotation = "cellmend/delivery"
	imageAnnotation    = "cellmend/image"
)

// cluster is the courier's side of the Kubernetes API.
type cluster struct {
	Settings
	api       kubernetes.Interface
	factories []informers.SharedInformerFactory
	nodes     listers.NodeLister
	pods      listers.PodLister
	synced    []cache.InformerSynced
	// owner is the chart's ConfigMap, so that `helm uninstall` takes away what the courier has made. `kubectl drain` also refuses a pod with no owner.
	owner metav1.OwnerReference
}

func newCluster(api kubernetes.Interface, s Settings) *cluster {
	selecting := func(set labels.Set) informers.SharedInformerOption {
		return informers.WithTweakListOptions(func(o *metav1.ListOptions) { o.LabelSelector = set.String() })
	}
	everywhere := informers.NewSharedInformerFactoryWithOptions(api, 0, selecting(s.NodeSelector))
	here := informers.NewSharedInformerFactoryWithOptions(api, 0, informers.WithNamespace(s.Namespace), selecting(labels.Set{instanceLabel: s.Name}))
	nodes, pods := everywhere.Core().V1().Nodes(), here.Core().V1().Pods()
	return &cluster{
		Settings: s, api: api, factories: []informers.SharedInformerFactory{everywhere, here}, nodes: nodes.Lister(), pods: pods.Lister(),
		synced: []cache.InformerSynced{nodes.Informer().HasSynced, pods.Informer().HasSynced},
	}
}

func (c *cluster) start(ctx context.Context) error {
	owner, err := c.api.CoreV1().ConfigMaps(c.Namespace).Get(ctx, c.Name, metav1.GetOptions{})
	if err != nil {
		return err
	}
	c.owner = metav1.OwnerReference{APIVersion: "v1", Kind: "ConfigMap", Name: owner.Name, UID: owner.UID, Controller: new(true)}
	for _, factory := range c.factories {
		factory.Start(ctx.Done())
	}
	cache.WaitForCacheSync(ctx.Done(), c.synced...) // it fails only as ctx ends
	return ctx.Err()
}

func (c *cluster) shutDown() {
	for _, factory := range c.factories {
		factory.Shutdown()
	}
}

// node is a Kubernetes node, with the release's pods on it.
type node struct {
	name, address, cell string
	ready, cordoned     bool
	// pod is the DaemonSet's. Either may be nil.
	pod, anchor *corev1.Pod
}

var notInAName = regexp.MustCompile(`[^a-z0-9-]`)

// list returns the selected nodes, by name.
func (c *cluster) list() map[string]*node {
	// Listing a cache can't fail.
	objects, _ := c.nodes.List(labels.Everything())
	pods, _ := c.pods.List(labels.Everything())
	nodes := map[string]*node{}
	for _, object := range objects {
		n := &node{name: object.Name, cordoned: object.Spec.Unschedulable, cell: notInAName.ReplaceAllString(strings.ToLower(object.Labels[c.ZoneLabel]), "-")}
		for _, address := range object.Status.Addresses {
			if address.Type == corev1.NodeInternalIP && n.address == "" {
				n.address = address.Address
			}
		}
		for _, condition := range object.Status.Conditions {
			n.ready = n.ready || condition.Type == corev1.NodeReady && condition.Status == corev1.ConditionTrue
		}
		nodes[n.name] = n
	}
	for _, pod := range pods {
		switch n := nodes[pod.Spec.NodeName]; {
		case n == nil:
		case pod.Labels[componentLabel] == "anchor":
			n.anchor = pod
		case pod.Labels[componentLabel] == "node" && (n.pod == nil || pod.DeletionTimestamp == nil):
			n.pod = pod
		}
	}
	return nodes
}

func (c *cluster) podAPI() typedcorev1.PodInterface { return c.api.CoreV1().Pods(c.Namespace) }

func (c *cluster) patch(ctx context.Context, pod *corev1.Pod, format string, args ...any) error {
	_, err := c.podAPI().Patch(ctx, pod.Name, types.StrategicMergePatchType, fmt.Appendf(nil, format, args...), metav1.PatchOptions{})
	return err
}

func released(pod *corev1.Pod) bool { return pod != nil && pod.Labels[heldLabel] != "true" }

// hold puts a node's pods under the disruption budget, or takes them out of it.
func (c *cluster) hold(ctx context.Context, n *node, held bool) error {
	for _, pod := range []*corev1.Pod{n.pod, n.anchor} {
		if pod != nil && released(pod) == held {
			if err := c.patch(ctx, pod, `{"metadata": {"labels": {%q: "%t"}}}`, heldLabel, held); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *cluster) remove(ctx context.Context, pod *corev1.Pod) error {
	if pod.DeletionTimestamp != nil {
		return nil
	}
	return c.podAPI().Delete(ctx, pod.Name, metav1.DeleteOptions{Preconditions: metav1.NewUIDPreconditions(string(pod.UID))})
}

// anchorName names a node's anchor and its Secret.
func (c *cluster) anchorName(node string) string { return c.Name + "-anchor-" + node }

// placeAnchor gives a node an anchor if it has none that can run.
func (c *cluster) placeAnchor(ctx context.Context, n *node) error {
	if n.anchor != nil {
		if n.anchor.Status.Phase == corev1.PodFailed || n.anchor.Status.Phase == corev1.PodSucceeded {
			return c.remove(ctx, n.anchor)
		}
		return nil
	}
	template := c.Anchor.DeepCopy()
	pod := &corev1.Pod{ObjectMeta: template.ObjectMeta, Spec: template.Spec}
	pod.Name, pod.OwnerReferences, pod.Spec.NodeName = c.anchorName(n.name), []metav1.OwnerReference{c.owner}, n.name
	pod.Spec.Volumes = append(pod.Spec.Volumes, corev1.Volume{Name: "secret", VolumeSource: corev1.VolumeSource{Secret: &corev1.SecretVolumeSource{SecretName: pod.Name}}})
	if _, err := c.podAPI().Create(ctx, pod, metav1.CreateOptions{}); !apierrors.IsAlreadyExists(err) {
		return err
	}
	return nil
}

func (c *cluster) writeSecret(ctx context.Context, name string, data map[string][]byte) error {
	secrets := c.api.CoreV1().Secrets(c.Namespace)
	secret := &corev1.Secret{Data: data}
	secret.Name, secret.Labels, secret.OwnerReferences = name, labels.Set{instanceLabel: c.Name}, []metav1.OwnerReference{c.owner}
	_, err := secrets.Update(ctx, secret, metav1.UpdateOptions{})
	if apierrors.IsNotFound(err) {
		_, err = secrets.Create(ctx, secret, metav1.CreateOptions{})
	}
	return err
}

// dropAnchor deletes a node's Secret and anchor, which would hold a node that has only left the selection.
func (c *cluster) dropAnchor(ctx context.Context, node string) error {
	for _, remove := range []func(context.Context, string, metav1.DeleteOptions) error{c.api.CoreV1().Secrets(c.Namespace).Delete, c.podAPI().Delete} {
		if err := remove(ctx, c.anchorName(node), metav1.DeleteOptions{}); err != nil && !apierrors.IsNotFound(err) {
			return err
		}
	}
	return nil
}

func (c *cluster) serviceAddress(ctx context.Context) (string, error) {
	service, err := c.api.CoreV1().Services(c.Namespace).Get(ctx, c.Name, metav1.GetOptions{})
	if err != nil {
		return "", err
	}
	return service.Spec.ClusterIP, nil
}
