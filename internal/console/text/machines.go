package text

import (
	"strings"

	"cellmend/api"
)

// machines lists those that are not well, and says what agents do about each.
func (p *page) machines(o *api.Overview) {
	var rows [][]string
	for _, cell := range o.GetCells() {
		for _, m := range cell.GetMachines() {
			if m.GetState() != api.MachineState_MACHINE_WELL {
				state, lasted := strings.ToUpper(api.Word(m.GetState())), age(o.GetNowUnixMs(), m.GetSinceUnixMs())
				rows = append(rows, []string{m.GetHost(), state, lasted, primariesOf(m), m.GetEvidence()})
			}
		}
	}
	p.table("MACHINE STATE FOR PRIMARIES EVIDENCE", rows)
}

func primariesOf(m *api.Machine) string {
	switch {
	case m.GetReplicas().GetPrimaries() == 0:
		return "none"
	case m.GetDraining():
		return "move to machines with room"
	case m.GetCrowdedBy() != "":
		return "move away from " + m.GetCrowdedBy()
	default:
		return "stay"
	}
}
