# Bug 4102: a printed key names another entity

**Who found it.** An independent test of the operator's commands.

**How it showed.** Given a printed key with a quote in a name, `get` found nothing, and `delete` reported success and left the entity.

**The cause.** The parser took an escaped quote for a closing one, and then took what was no JSON for a plain name.

**The fix.** It follows escapes, and refuses a part that begins with a quote and is no JSON string. It costs nothing.

**The test** is `any_key_that_is_shown_names_itself`.
