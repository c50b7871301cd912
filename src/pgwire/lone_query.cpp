#include "pgwire/lone_query.h"

#include "pgtypes/bytes.h"
#include "pgwire/limits.h"
#include "pgwire/message_types.h"

namespace varve::pgwire {

std::optional<LoneQuery> FindLoneQuery(Inbox inbox, const ClientEncoding& encoding) try {
  const auto take = [&](char type) -> std::optional<pgtypes::FieldReader> {
    const std::optional<Message> message = inbox.NextIs(type) ? inbox.Take(kMaxMessageBytes) : std::nullopt;
    return message ? std::optional(pgtypes::FieldReader(message->body)) : std::nullopt;
  };
  LoneQuery query;
  if (auto simple = take(kQuery)) {
    query.text = encoding.ReadText(*simple);
    return inbox.empty() ? std::optional(std::move(query)) : std::nullopt;
  }
  if (auto parse = take(kParse)) {
    query.statement_name = encoding.ReadText(*parse);
    query.text = encoding.ReadText(*parse);
    take(kDescribe);
  }
  auto bind = take(kBind);
  if (!bind) return std::nullopt;
  const std::string portal = encoding.ReadText(*bind);
  const std::string parsed = std::exchange(query.statement_name, encoding.ReadText(*bind));
  if (query.text && parsed != query.statement_name) return std::nullopt;
  take(kDescribe);
  auto execute = take(kExecute);
  const bool is_lone = execute && encoding.ReadText(*execute) == portal && take(kSync) && inbox.empty();
  return is_lone ? std::optional(std::move(query)) : std::nullopt;
} catch (const Error&) {
  return std::nullopt;  // The conversation will say what is wrong with it.
}

}  // namespace varve::pgwire
