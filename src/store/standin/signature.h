#pragma once

#include "store/s3_client.h"
#include "store/standin/message.h"

namespace varve::store::standin {

// Throws a Refusal unless the request bears a recent AWS Signature Version 4 made with `credentials`. The signature
// covers the digest that the request claims for its body; the caller compares the two.
void VerifySignature(const Request& request, const Credentials& credentials);

}  // namespace varve::store::standin
