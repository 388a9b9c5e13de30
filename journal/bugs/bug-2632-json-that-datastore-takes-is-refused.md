# Bug 2632: JSON that Google's clients send is refused

**How it showed.** Python's generated client with `transport="rest"` could not write a null: "invalid type: integer `0`, expected null".
A watch also refused a byte order mark, a `projectId` and a null `databaseId`, which every other call takes.

**The cause.** That client sends every enum as a number, and prost-reflect takes a number for every enum but `NullValue`. A watch's JSON has a parser of its own.

**The fix.** JSON that has been refused is parsed once more with each `"nullValue": 0` spelled out, so other requests pay nothing. Going through a tree of JSON would have doubled the memory that a request is charged for.
A watch takes all three forms.

**The tests** are `null_may_be_given_by_its_number` and `a_watch_takes_the_json_that_other_calls_take`.
