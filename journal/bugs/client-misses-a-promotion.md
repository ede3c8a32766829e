# A client missed a site's promotion for 15 s

An outside check froze a region, promoted its site, and then reset the region's connections. Two of ten Go clients wrote again only after 8 and 15 s. Gateways share the code.

A client follows agents for changes of routes. When one failed, it asked the next only for what was to come, since it had heard from some agent within 4 s. The promotion fell in between.
The old cohort could not tell of it, and a client that follows an agent seldom asks one.

After a failure, a watch now has the next agent list every route. One that turns away from an agent that has only lost the global store still does not, or every client would list the fleet at the start of each outage.
`TestAWatchWhoseAgentFailsAsksTheNextForEverything` failed without the fix.
