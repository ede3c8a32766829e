# `lastval` failed for a pool's only client

An outside check, by a model, paused for over a second between an `INSERT` and `lastval()`, through a gateway. It got 55000, though nobody else had had the backend.

A gateway attaches an idle session anew, and the port took that for a new session, whose backend must be reset.
The gateway now says when the session that it detaches is the one that follows, and the port keeps its claim to its last backend. A session that has been on another link still loses that, since it may have drawn elsewhere.

`cases/fixed/lone-pooled-client-loses-lastval` shows it.
