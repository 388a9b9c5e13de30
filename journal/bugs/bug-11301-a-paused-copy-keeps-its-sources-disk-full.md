# Bug 11301: a paused copy keeps its source's disk full

**It is open.** It costs time, and ends by itself.

**Found by** running `clients_fill_every_disk_beside_a_dark_region` on starved cores, in one run of 37.

**What happens.** Clients deleted half of their data, but writes resumed only after 159 s, where 11 to 36 s are usual.

**The cause,** as far as the logs and the disks' samples show it. One node had fallen behind by more than the short logs of its full peers, so it had to copy states. Those copies paused for want of room, for over a minute at a time. Meanwhile another node freed nothing, and did so within two seconds of the first one's recovery. A source keeps a view for a transfer until that has been idle for two minutes, and a view keeps all that is deleted after it. With one region dark, two full nodes leave no majority with room.

**Left to try.** A view that pins only its own group's rows, as bug 9162 needs too. Ending idle transfers sooner would not do, since a paused copy would then begin again after each pause, and might never end.

**The test** of the cause is `known_issue_9162_a_view_of_one_group_does_not_keep_anothers_deleted_data_beyond_the_history`.
