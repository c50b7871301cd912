# 7027: A clone was refused the name of a table that it never came from

- **Found by** the tester of the checks, a model. It failed the model of writes now and then.
- **How it showed.** A clone's source was dropped. A later table of that name was renamed to `report`, and the clone could not become `report`.
- **Cause, fix and tests** are those of [7022](7022-a-stranger-takes-a-clone-s-origin-along.md).
