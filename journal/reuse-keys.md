# Keys that cannot forget an input

With `"$user"` in `search_path`, a kept result or plan answered from another user's table. The key held every setting but
a list of those "without effect", and the user was on that list from before `$user` was expanded.

| Option | Outcome |
|---|---|
| Take the user off the list | No two users would share a result or plan, and the list could go stale again |
| Record every setting that is read, and check them on each hit | Right, but sessions that differ in a setting that is read late, such as the warehouse, push out each other's entry |
| **Take the per-client values out of the settings, into a class that notes each read** | Chosen |

A key holds all settings, and the client's facts that were read before it was made. If another is read afterwards, nothing
is kept. So the list now decides only how much is shared, never an answer. A second list, of the functions that read the
session, could go too.
