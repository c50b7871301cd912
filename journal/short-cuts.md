# Every short cut has a name

## What the fixes cost

It has not been measured yet.
