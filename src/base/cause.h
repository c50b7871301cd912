#pragma once

#include <cstdint>

#include "base/error.h"

namespace varve {

// Tells apart errors that share an SQLSTATE, for code that must react to only one of them. Nodes send these numbers to
// each other, so add new ones at the end.
enum class Cause : uint8_t {
  kUnstated,
  kStoreOutage,    // A call has waited for the object store in vain.
  kStoreFull,      // The object store has said that it has no room. A full disk has the same SQLSTATE.
  kNoDescriptors,  // A node has no file descriptor to spare.
  kDataFile,       // A table's or a derived file could not be read. The error's object is its ID.
  kClientGone,     // A client has hung up, so nobody is left to read the error.
  kChangedResult,  // A prepared statement no longer has the types that its client was told.
  kBadParameter,   // The value that a client sent for a parameter is not one of its type.
};

// Returns the error of reading a data file with that file as its cause, unless it already has a cause.
inline Error OfDataFile(const Error& error, uint64_t file_id) {
  return error.cause() == Cause::kUnstated ? error.Because(Cause::kDataFile, file_id) : error;
}

// Returns the cause of a failed call about a node's own files or sockets. CodeOfErrno gives its SQLSTATE.
Cause CauseOfErrno(int number);

}  // namespace varve
