# Bug 770: a freshness counter hides in the data folder behind a link

## How it showed

An independent check of promise O2 named a `counter_dir` inside the data folder by way of a link, and by way of `..`. The node started, and kept its counter there.
A copy of that folder brings its own proof of freshness, so a restored backup would pass for the latest disk and vote.

The mistake was easy to make. [operations.md](../../docs/operations.md#deploying) makes `data` a link to `/var/lib/quorate`, and `durable_counter_dir = "/var/lib/quorate/counter"` was then accepted.

## The cause

`Config::parse` compared the two paths as they were written.

## The fix

They are now also compared after following links and `..`, as far as the paths exist. [Bug 776](bug-776-a-counter-hides-behind-a-second-mount.md) added second mounts. Another folder of a disk that is restored as a whole is not noticed.

## The test

`a_counter_inside_the_data_folder_is_refused_under_any_name`.

## The cost

A node whose file has this mistake no longer starts, and says why.
