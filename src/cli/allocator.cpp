// Planning a query makes thousands of small objects, in DuckDB's library too, which uses the program's operator new.
#include <mimalloc-new-delete.h>
