# `idle_session_timeout` ended a client that had just logged in

An outside check, by a model, aimed queries at the moment when a pooled backend's time ran out. 18 of 464 got its FATAL.

A request went to another backend only if a reset had failed, and some loans needed no reset. Each loan now begins with a message of the port's own.
An error in place of its answer proves that the request has not run. It costs twelve bytes on the server's socket, and no round trip.

`TestABackendThatEndsAsItIsLentCostsNoSession` shows it.
