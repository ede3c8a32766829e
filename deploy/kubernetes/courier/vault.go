package courier

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"time"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	typedcorev1 "k8s.io/client-go/kubernetes/typed/core/v1"

	"cellmend/deploy/kubernetes/parcel"
)

const vaultKey = "fleet"

var errVaultChanged = errors.New("someone else has changed the fleet's Secret")

// memory is all that the courier must never lose.
type memory struct {
	// Fleet is empty until the fleet has been founded.
	Fleet string `json:"fleet"`
	// Files are those of `cellmend init`, with the authority's key.
	Files parcel.Files `json:"files"`
	// Nodes are those that are enrolled, and Members the stores' members, each by name.
	Nodes   map[string]*enrolment `json:"nodes"`
	Members map[string]*member    `json:"members"`
	// Moves counts the parts that have moved.
	Moves int `json:"moves,omitempty"`
	// Revoke names the parts that have moved, and whose old keys have yet to be revoked.
	Revoke []string `json:"revoke,omitempty"`
	// Published is the digest of the configuration that the running parts have been sent.
	Published string   `json:"published"`
	Done      jobsDone `json:"done"`
}

// jobsDone has the digest of the fleet file that was last applied, and the image whose programs every replica runs.
type jobsDone struct {
	Applied string `json:"applied"`
	Rolled  string `json:"rolled"`
}

type enrolment struct {
	Address   string    `json:"address"`
	Cell      string    `json:"cell"`
	Token     string    `json:"token,omitempty"`
	TokenMade time.Time `json:"token_made,omitzero"`
}

type member struct {
	// Moves is in the name of its folder, so that it never finds its old data on a node that it comes back to.
	Moves int `json:"moves"`
	// Store is the digest of the store that it was last started with.
	Store string `json:"store"`
}

// vault keeps the memory in a Secret that Helm does not own, so that no upgrade, rollback or uninstall touches it.
type vault struct {
	memory
	secrets typedcorev1.SecretInterface
	secret  *corev1.Secret
	dir     string
}

// openVault writes the fleet's files to a folder, from which save takes them again.
func openVault(ctx context.Context, secrets typedcorev1.SecretInterface, name, dir string) (*vault, error) {
	v := &vault{secrets: secrets, dir: dir, memory: memory{Nodes: map[string]*enrolment{}, Members: map[string]*member{}}}
	var err error
	switch v.secret, err = secrets.Get(ctx, name, metav1.GetOptions{}); {
	case apierrors.IsNotFound(err):
		v.secret = &corev1.Secret{ObjectMeta: metav1.ObjectMeta{Name: name}}
		return v, os.RemoveAll(dir)
	case err != nil:
		return nil, err
	}
	if err := parcel.Open(v.secret.Data[vaultKey], &v.memory); err != nil {
		return nil, fmt.Errorf("the Secret %s can't be read, so restore it: %w", name, err)
	}
	return v, v.Files.Write(dir)
}

// refresh has the next save put the Secret back if it has been deleted, or replaced by an outdated copy.
// It fails with errVaultChanged after any other change.
func (v *vault) refresh(ctx context.Context) error {
	stored, err := v.secrets.Get(ctx, v.secret.Name, metav1.GetOptions{})
	switch {
	case apierrors.IsNotFound(err):
		stored = &corev1.Secret{ObjectMeta: metav1.ObjectMeta{Name: v.secret.Name}}
	case err != nil:
		return err
	case !bytes.Equal(stored.Data[vaultKey], v.secret.Data[vaultKey]):
		var theirs memory
		if parcel.Open(stored.Data[vaultKey], &theirs) != nil || theirs.Fleet != v.Fleet || theirs.Moves >= v.Moves {
			return errVaultChanged
		}
		slog.Warn("the fleet's Secret was replaced by an outdated copy, so the present one is put back")
	}
	v.secret = stored
	return nil
}

// check fails if the nodes know more than the vault does. To go on would stop their stores and agents, or give the gateways another fleet's keys.
func (v *vault) check(heard map[string]*reports) error {
	for _, address := range slices.Sorted(maps.Keys(heard)) {
		switch r := heard[address].control; {
		case r == nil || r.Fleet == "":
		case v.Fleet == "":
			return fmt.Errorf("the Secret %s is missing, and the node at %s has its fleet's data: restore the Secret, or empty the nodes' folders to found a new fleet", v.secret.Name, address)
		case r.Fleet == v.Fleet && r.Moves > v.Moves:
			return fmt.Errorf("the Secret %s is from before some of the fleet's parts moved, as the node at %s shows: restore a later copy", v.secret.Name, address)
		}
	}
	return nil
}

// save fails if the Secret is not as it was last read.
func (v *vault) save(ctx context.Context) (err error) {
	if v.Files, err = parcel.ReadFiles(v.dir); err != nil {
		return err
	}
	sealed, err := parcel.Seal(v.memory)
	if err != nil || bytes.Equal(sealed, v.secret.Data[vaultKey]) {
		return err
	}
	next := v.secret.DeepCopy()
	if next.Data = map[string][]byte{vaultKey: sealed}; v.secret.Data == nil {
		next, err = v.secrets.Create(ctx, next, metav1.CreateOptions{})
	} else {
		next, err = v.secrets.Update(ctx, next, metav1.UpdateOptions{})
	}
	if err == nil {
		v.secret = next
	}
	return err
}
