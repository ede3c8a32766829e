package drill

import (
	"fmt"

	"cellmend/internal/lab"
	"cellmend/internal/lab/load"
	"cellmend/internal/pki"
	"cellmend/internal/transport"
)

func openDatabase(l *lab.Lab, fleet *roster, connections load.Connections) (load.Database, error) {
	switch engine := l.Topology().Engine; engine {
	case lab.Simdb:
		creds, err := pki.Load(l.Config().Certs, l.Config().Fleet, pki.Client)
		if err != nil {
			return nil, err
		}
		return load.Simdb{ConfigPath: l.ConfigPath(), Password: l.Password(), TLS: creds.ClientTLS(transport.RoleHost), Source: l.ClientIP}, nil
	case lab.Postgres:
		return load.Postgres(sqlServers(l, fleet, connections)), nil
	case lab.MySQL:
		return load.MySQL(sqlServers(l, fleet, connections)), nil
	default:
		return nil, fmt.Errorf("a drill has no client for the engine %s", engine)
	}
}
