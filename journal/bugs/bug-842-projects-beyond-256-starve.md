# Bug 842: the connections of projects beyond 256 starve

**How it showed.** An independent review of the fix of [bug 841](bug-841-one-projects-connections-keep-anothers-waiting.md) kept one connection busy for each of 2,000 projects, in a simulated worker.
In 20,000 rounds, 1,729 of them got none or waited for over 4,000. Before that fix, each would have waited for 2,000. We have not sent this load to a real node.

**What caused it.** A queue has flows for 256 projects, and all others shared one more, which got one turn like any other. The last of 1,744 connections there would wait for 1,744 times 256 rounds.
A call is refused when it has waited too long, but a connection waits without end. A client without a token could fill the flows with names that it made up, and so could many honest projects.

**How it was fixed.** The projects that find no room are spread over 256 further flows, by the hashes of their names. This holds for every class.

**Which test shows it.** `connections_of_more_projects_than_have_flows_all_get_their_rounds` in `crates/admission`.

**What the fix cost.** A queue can have 256 more flows for each priority, and is searched from end to end. While over 256 projects wait, one in 256 of the others shares its flow with any given project.
On a node without tokens, a client can still delay a project by calling in its name.
