# Soaks

Each run of `.ci/soak` has its result here, the latest first.
