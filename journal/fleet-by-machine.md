# The brief's fleet, judged by machine

## The question for many machines

On one machine, `overload-goodput` and `return-beside-silence` pass. But all its hosts share one set of processors, so none can be sick beside a well one,
and it has no hypervisor that takes a different share from each. Version 0.3 carried the brief's fleet on 32 machines with hundreds of unexplained
term changes, and collapsed on 16. Do verdicts, pushed routes and bounded queues end that, and what is the fewest of 32, 24 and 16 machines that carries the load?
