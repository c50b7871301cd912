#include "net/caller.h"

#include <boost/asio/steady_timer.hpp>
#include <map>

#include "net/call_tag.h"
#include "net/event_loop.h"
#include "net/framed_link.h"
#include "net/handshake.h"
#include "net/spawn.h"

namespace varve::net {
namespace {

using Destination = std::pair<Address, std::string>;

struct PendingCall {
  std::promise<std::string> reply;
  std::string unsent;  // Until the link opens.
  asio::steady_timer deadline;
};

// The calls to one service of one node. It lasts as long as its link.
struct Line {
  void Add(uint64_t id, PendingCall call) {
    was_used = true;
    if (link) link->Send(std::move(call.unsent));
    calls.emplace(id, std::move(call));
  }

  void OnOpen(const LinkPtr& opened) {
    link = opened;
    for (auto& [id, call] : calls) link->Send(std::move(call.unsent));
  }

  void OnReply(const LinkPtr& /*link*/, std::string body) {
    const CallTag tag = CallTag::TakeFrom(body);
    if (tag.failed()) {
      Fail(tag.id.value(), tag.ErrorOf(body));
    } else if (const auto call = calls.extract(tag.id.value())) {
      call.mapped().reply.set_value(std::move(body));
    }
  }

  void Fail(uint64_t id, const Error& error) {
    if (const auto call = calls.extract(id)) call.mapped().reply.set_exception(std::make_exception_ptr(error));
  }

  void FailAll(const Error& error) {
    while (!calls.empty()) Fail(calls.begin()->first, error);
  }

  LinkPtr link;
  std::map<uint64_t, PendingCall> calls;
  bool was_used = false;  // Since the last search for idle lines.
};

Error Unanswered(const Destination& to, std::string_view reason) {
  return {sqlstate::kUnavailable, "no answer from {} at {}: {}", to.second, to.first.ToString(), reason};
}

}  // namespace

struct Caller::State {
  void Start(const Destination& to, std::string request, std::promise<std::string> reply, Duration timeout) {
    const uint64_t id = ++last_id;
    CallTag tag{};
    tag.id = id;
    PendingCall call{std::move(reply), tag.AppendTo(std::move(request)), asio::steady_timer(loop.context(), timeout)};
    call.deadline.async_wait([this, to, id](boost::system::error_code canceled) {
      if (!canceled && lines.contains(to)) lines.at(to)->Fail(id, Unanswered(to, "timed out"));
    });
    std::shared_ptr<Line>& line = lines[to];
    if (line) return line->Add(id, std::move(call));
    line = std::make_shared<Line>();
    line->Add(id, std::move(call));
    Spawn(loop.context(), Operate(to, line));
  }

  // It forgets such a line at once, so that no call joins a link that is closing.
  void KeepClosingIdleLines(Duration period) {
    std::erase_if(lines, [](const auto& entry) {
      Line& line = *entry.second;
      if (std::exchange(line.was_used, false) || !line.calls.empty() || !line.link) return false;
      line.link->Close();
      return true;
    });
    loop.After(period, [this, period] { KeepClosingIdleLines(period); });
  }

  asio::awaitable<void> Operate(Destination to, std::shared_ptr<Line> line) {
    std::string reason = "the link closed";
    try {
      const auto channel = std::make_shared<Channel>(co_await Connect(to.first));
      co_await Introduce(channel, terms, to.second);
      co_await RunLink(channel, to.second,
                       {.on_open = std::bind_front(&Line::OnOpen, line.get()),
                        .on_message = std::bind_front(&Line::OnReply, line.get())});
    } catch (const Error& error) {
      reason = error.what();
    }
    line->FailAll(Unanswered(to, reason));
    if (lines.contains(to) && lines.at(to) == line) lines.erase(to);
  }

  const Terms terms;
  EventLoop loop;
  std::map<Destination, std::shared_ptr<Line>> lines;
  uint64_t last_id = 0;
};

Caller::Caller(std::string secret, Duration idle_limit)
    : state_(std::make_unique<State>(Terms{.secret = std::move(secret)})) {
  state_->loop.Post([state = state_.get(), idle_limit] { state->KeepClosingIdleLines(idle_limit); });
}

Caller::~Caller() {
  // Behind the calls that are still on their way to the loop.
  std::promise<void> failed;
  state_->loop.Post([&] {
    for (auto& [to, line] : state_->lines) line->FailAll(Unanswered(to, "this node is stopping"));
    failed.set_value();
  });
  failed.get_future().wait();
  state_->loop.Stop();
}

std::future<std::string> Caller::Call(const Address& address, const std::string& service, std::string request,
                                      Duration timeout) {
  std::promise<std::string> reply;
  std::future<std::string> future = reply.get_future();
  state_->loop.Post([state = state_.get(), to = Destination(address, service), request = std::move(request),
                     reply = std::move(reply),
                     timeout]() mutable { state->Start(to, std::move(request), std::move(reply), timeout); });
  return future;
}

}  // namespace varve::net
