#!/bin/sh
# Stands in for the binary of a node, which is that of the next release while the file $INSTALLED exists.
if [ -e "$INSTALLED" ]; then export QUORATE_TEST_AS_NEXT_RELEASE=1; fi
exec "$(dirname "$0")/quorate" "$@"
