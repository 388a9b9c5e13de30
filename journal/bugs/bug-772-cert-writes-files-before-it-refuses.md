# Bug 772: `quorate cert` writes files before it refuses

## How it showed

An independent check of promise S8 gave `quorate cert` a good name and a bad one. It replaced the first one's certificate, and then failed. With `--new-authority` and a bad name it left an authority behind,
so that the corrected command was refused too.

## The cause

Each name was checked only when its turn came.

## The fix

All names and hosts are checked before anything is written (`check_certificate_request`). A disk that fails half way can still leave some of the files.

## The test

`cert_writes_nothing_if_it_refuses_any_of_its_names`.

## The cost

There is none.
