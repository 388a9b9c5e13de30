# Bug 9555: a wrapper script hides a gateway's container

**Found by** an independent test of suspected bugs.

**How it showed.** A container's script ran a gateway without `--list` beside another program. After one crash, Go's copy applied again.

**The cause.** The gateway asked whether it was its container's main process, which says little about whether the container ends with it.

**The fix.** It asks how old the container's first process is. Copies come within two minutes, so a list that an earlier container has lost matters only in a younger one. There the gateway demands `--list`. Answering all plain commits as in doubt for that time would have hurt every first start.

**The test** is `test_a_gateway_needs_a_list_that_outlives_it_if_its_container_is_new`.

**The cost.** A container that runs both the application and its gateway must name a list too, although no copy could outlive it.

**What is left.** A `--list` that lies inside the container is believed.
