# Bug 878: strangers get honest connections retired

## How it showed

An independent review opened 1,400 connections that never showed a token, began 550 health checks at once on each, and left them idle. Google's Go and Python clients then made bursts of 1,500
and 900 calls. Their connections were retired after each burst, for as long as the strangers stayed. No commit applied twice, but Python's puts failed ([bug 879](bug-879-a-retirement-fails-pythons-commits.md)).

## The cause

The fix of [bug 876](bug-876-idle-connections-keep-the-memory-of-their-bursts.md) retired the largest connections, whoever they were. Strangers could fill its budget with many modest ones.

## The fix

Connections that have had no call succeed, and have sent no commit, give way first. Only clients with a token can now get a client's connection retired.
The same case now retires no honest connection.

## The test

`strangers_cannot_get_a_clients_connection_retired`. The test of bug 876 now makes its modest connections clients, since they would otherwise give way to the one that commits.

## The cost

A new connection is a stranger until its first success or commit. If it begins with over 128 calls while the budget is full, it can be retired in that moment.
