# Bug 6600: starved machines fail more calls than they did

**This bug is open.** It loses no data and gives no wrong answer.

**How it showed.** In [a rehearsal on machines that lost up to two thirds of their cores](../speed/a-fifth-of-the-peak.md), three steady runs failed 7,671 to 37,516 operations, where `b299f29f` failed 0 to 95. Nearly all were at the three gateways of the most starved machine. Writes were slower everywhere.

**The cause is not traced.** These are the suspects:

- A gateway's window takes its own lateness for a queue on the link, and so holds back calls that the node has room for.
- All of a node's calls now take one connection, whose pacing suffers when either end is stopped in fits.
- A commit may now wait for 3.5 s, and so uses up the time in which its retry would have gone elsewhere.

Two runs on one overloaded machine had pointed the same way, but had no control. It has no test.
