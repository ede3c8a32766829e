package text

import (
	"fmt"
	"strconv"

	"cellmend/api"
)

// sessions writes how full each replica's server is, and its pools.
func (p *page) sessions(r *api.ShardReport) {
	var servers, pools [][]string
	for _, s := range r.GetInspection().GetReplicas() {
		id, counted := s.GetMember().GetId(), s.GetStatus().GetSessions()
		if counted.GetUsed() == 0 || s.GetUnreachable() != "" {
			continue
		}
		servers = append(servers, []string{id, fmt.Sprintf("%d of %d", counted.GetUsed(), counted.GetLimit())})
		for _, pool := range counted.GetPools() {
			pools = append(pools, []string{
				id, strconv.Quote(pool.GetUser()), strconv.Quote(pool.GetDatabase()), fmt.Sprintf("%d of %d", pool.GetBackends(), pool.GetSize()),
				number(uint64(pool.GetBusy())), number(uint64(pool.GetPinned())), number(uint64(pool.GetWaiting())),
				number(pool.GetBorrows()), number(pool.GetWaits()), measured(uint32(pool.GetWaitedMicros() / max(pool.GetWaits(), 1))), number(pool.GetRefusals()),
			})
		}
	}
	p.table("REPLICA CONNECTIONS", servers)
	p.table("REPLICA ROLE DATABASE BACKENDS BUSY PINNED WAITING TRANSACTIONS WAITED MEAN-WAIT REFUSED", pools)
}
