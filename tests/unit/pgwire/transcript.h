#pragma once

#include <fmt/ranges.h>

#include <concepts>
#include <string>
#include <vector>

#include "pgtypes/bytes.h"
#include "pgwire/inbox.h"
#include "pgwire/outbox.h"

// Writing a client's messages, and reading the server's.
namespace varve::pgwire {

inline void AppendField(std::string& out, std::string_view text) { out.append(text) += '\0'; }
void AppendField(std::string& out, std::integral auto number) { pgtypes::AppendInt(out, number); }

std::string Packet(const auto&... fields) {
  std::string out;
  pgtypes::AppendSized<true>(out, [&] { (AppendField(out, fields), ...); });
  return out;
}

std::string Frame(char type, const auto&... fields) { return type + Packet(fields...); }

// Empties `out` into one word for each message: its type, then its value, tag, SQLSTATE or status.
inline std::string Transcribe(Outbox& out) {
  Inbox in;
  in.Receive(out.unsent());
  out.MarkSent(out.unsent().size());
  std::vector<std::string> words;
  while (const auto message = in.Take(SIZE_MAX)) {
    std::string& word = words.emplace_back(1, message->type);
    pgtypes::FieldReader reader(message->body);
    if (message->type == 'Z') word += reader.Rest();
    if (message->type == 'C' || message->type == 'S') word += "(" + reader.Text() + ")";
    if (message->type == 'D' && reader.Int<int16_t>() > 0) word += "(" + reader.Sized().value() + ")";
    if (message->type == 'E') word += fmt::format("({})", message->body.substr(message->body.find('C') + 1, 5));
  }
  if (!in.empty()) words.emplace_back("garbage");
  return fmt::to_string(fmt::join(words, " "));
}

}  // namespace varve::pgwire
