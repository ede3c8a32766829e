package console

import (
	"strings"

	"cellmend/api"
	"cellmend/internal/transport"
)

// hidden stands for what only an operator may read.
const hidden = "(hidden)"

// Shard reports on one shard for a viewer. Any declared value may be a secret, such as the key in an archive's command, so it has none.
func (c *Console) Shard(request *api.ShardRequest) (*api.ShardReport, error) {
	report, err := c.wholeShard(request)
	report = report.CloneVT() // the spec is the directory's own
	hideValues(report.GetInspection().GetSpec().GetDeclaration())
	hideValues(report.GetInspection().GetSpec().GetTrial())
	if spec := report.GetInspection().GetSpec(); spec.GetFirstVerifier() != "" {
		spec.FirstVerifier = hidden
	}
	for _, s := range report.GetInspection().GetReplicas() {
		if s.GetStatus().GetComplaint() != "" {
			s.Status.Complaint = hidden
		}
	}
	return report, err
}

func (c *Console) shardFor(from transport.Peer, request *api.ShardRequest) (*api.ShardReport, error) {
	if from.Role == transport.RoleOperator {
		return c.wholeShard(request)
	}
	return c.Shard(request)
}

func hideValues(d *api.Declaration) {
	for i, setting := range d.GetSettings() {
		name, _, _ := strings.Cut(setting, "=")
		d.Settings[i] = name + "=" + hidden
	}
	for _, role := range d.GetObjects().GetRoles() {
		role.Verifier = hidden
	}
	for i := range d.GetAccess() {
		d.Access[i] = hidden
	}
}
