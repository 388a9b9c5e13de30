# A manual for strangers

*The pages for application writers had become too compressed to follow. They were rewritten in whole sentences, and grew. Only the README got shorter.*

## The problem

Each fix had added a clause to a page, often without its subject. An independent review quoted passages that only their authors could expand, and counted that tables of bugs took 1,034 of the README's 1,787 words at `b299f29f`.

## The options

| Option | Verdict |
|---|---|
| Move the pages into folders by reader, as the review proposed | Not taken. Code, deployment files, the packages and the journal all name the pages. [An index by reader](../../docs/README.md) gives the same order, and breaks no link |
| Cut the reference pages to the review's budget of 8,000 words | Not taken. Nearly every clause was a limit, or an exception to a promise. Leaving one out would have widened the promise |
| Keep every rule, put what to do first, and give each rule its subject | Taken. The reference pages are longer than they were |

## What the rewrite found

- **The manual named a wrong code.** It said that a commit whose drawn id is taken fails with `ALREADY_EXISTS`. The code turns that into `ABORTED`, because the next attempt draws another id.
- **No page listed the errors.** [The new one](../../docs/errors.md) quotes the messages. A script searched the sources for each quotation once, and no test does, so a reworded message can outdate the page.
- **The feed's example could not be run.** It used names that it did not define.
- **A new group's first commit** took 136 to 143 ms through the demo's gateway in us-east, and its second 70 to 72, in three tries. The README and the page on modelling say so, since it decides whether entities should have parents.
