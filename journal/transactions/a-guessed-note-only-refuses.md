# A guessed note only refuses

*A note that a port merely remembers never selects an earlier state, equal lookups defer different lists, and only size defers keys.*

*2027-01-10.*

## The problem, and how we knew

A port takes a hash of some keys for [a lookup's identity](the-replies-of-one-read.md). But another lookup can have those keys (bug 9051), and a sequel can come twice (bug 9208) or never (bug 9207). Keys were also deferred for time, so small lookups depended on that guess (bugs 9552 and 9556).

## Two sorts of note

The port tells the node, in a field that earlier releases ignore, whether a note came in the keys. Only such a note may take a snapshot read back. A remembered one lets the present state pass, or refuses it.

## Equal lookups

| Option | What it costs | Verdict |
|---|---|---|
| Check a sequel against all notes of its list, as before | One abandoned lookup fails all others for a minute | The bug |
| Drop the note that has caused a refusal | A slow lookup's real sequel is then unchecked | A wrong answer in place of a refusal |
| Repeat a deferred key, as a tag | By its code, ndb would resolve one future twice | Not tried |
| **Defer another list** | A reply may leave out up to three groups that it had read | Chosen |

Clients return the keys in their order. So the port shuffles the list, and if that is not enough, moves shown groups to it. Lookups that have shown the same versions share a list. If all forms are taken, it reuses one whose lookup has been answered, or else shares one, which only refuses more. No reply waits for another lookup any more.

The seeded test `lookups_that_are_abandoned_repeated_and_equal_show_whole_transfers` found a flaw in our first version. Two lookups shared a list, the first one's repeated sequel was refused, and that dropped the second one's note. Choosing which note a request had used went wrong again for lookups of different groups (bug 10903). So the port now only counts the requests of a list, and keeps all its notes while any may come.

## Slow lookups

| Option | What it costs | Verdict |
|---|---|---|
| Refuse a lookup that is slow | Wide lookups over slow links never end | No |
| Have the port ask for the rest, and join the replies | The joined reply has no one `read_time`, and its size depends on the timing | No |
| Give every lookup of several groups its caller's deadline | An outage could be reported after a minute, and not after 5 s | No |
| **Stop it at half time if it is getting on, and read it again with all its time** | 2.25 s of work are lost | Chosen |

The second reading asks at least 64 groups at once. Otherwise 1,000 groups, one at a time, would outlast a deadline that their hundred replies used to avoid.
