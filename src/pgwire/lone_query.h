#pragma once

#include <optional>
#include <string>

#include "pgwire/client_encoding.h"
#include "pgwire/inbox.h"

namespace varve::pgwire {

// A request that runs one text and then ends its implicit transaction, so that an error can be its whole answer.
struct LoneQuery {
  std::optional<std::string> text;  // This is empty if the request binds a statement that was prepared earlier.
  std::string statement_name;
};

// Tells whether the inbox holds just such a request: a Query, or else an optional Parse, a Bind of that statement, an
// Execute of that portal and a Sync, with a Describe after either of the first two.
std::optional<LoneQuery> FindLoneQuery(Inbox inbox, const ClientEncoding& encoding);

}  // namespace varve::pgwire
