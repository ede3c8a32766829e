# A store member that joined again could fail to start

`TestAMemberWhoseLogDiffersFromTheOthersSetsItsDataAside` failed once on crowded processors: "error validating peerURLs ... member count is unequal".

A member with no data has itself added, and waits until no peer denies knowing it, since etcd then fetches the list of members from any one of them. A peer that had committed the addition
but not applied it answered "reading its log". That counted as a peer that is down, so the member went ahead, and etcd got the list from before the addition. systemd would have started it again.

A joiner now waits for such a peer too. The cause is from the error, which lists two members, and from the code. It was not reproduced on purpose, and has no test of its own.
