# Bug 4881: an unfinished deflate stream is accepted

**Who found it.** An independent test of the fix of bug 3110. No release had it.

**How it showed.** A complete request held 59 of the 86 bytes of a compressed commit with two increments. It was acknowledged, and only the first applied.

**The cause.** The library's decoder for deflate, unlike that for gzip, reports no error if its input ends before the stream does. The test cut only gzip.

**The fix.** The stream must end, with its checksum, exactly where the request does (`server/inflate.rs`). gRPC and HTTP share that function, at nodes and gateways, and nothing else uses the library.

**The test** is in `api/translation.rs`. It sends every prefix of both kinds of stream, and a stream with more behind it.

**The cost.** None.
