#pragma once

// Whether the compaction that this thread runs must give up, and so free the room that its new tables have taken. It is set
// before each write (`pace.cc`), and makes that write fail (`files.cc`).
inline thread_local bool must_give_room_back = false;
