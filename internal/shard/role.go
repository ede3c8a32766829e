package shard

import "cellmend/api"

// Role is the word for a replica's part under a record: primary, follower or observer. With no record it is empty.
func Role(record *api.Record, id string) string {
	switch {
	case record == nil:
		return ""
	case id == record.GetPrimary():
		return "primary"
	case Member(record, id) != nil:
		return "follower"
	}
	return "observer"
}
