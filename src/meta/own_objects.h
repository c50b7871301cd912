#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "store/object_store.h"

// Tells the objects of a database or a backup from users' files in the same bucket. It takes both calls.
namespace varve::meta {

// The folder in which a database or backup would have to lie for the key to be one of its own: empty, or with a slash
// at its end. Users name files like that too.
std::optional<std::string> FolderOfPossibleOwner(std::string_view key);

// Whether the folder has one of the objects that a database or backup writes before any table file and never deletes
// all of, with such an object's content.
bool HoldsDatabase(store::ObjectStore& bucket, const std::string& folder);

}  // namespace varve::meta
