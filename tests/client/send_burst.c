/* Usage: send_burst SOCKET. Submits the rows of standard input, prints a line, and then prints each decision as JSON. */
#include <stdio.h>

#include "cellcascade.h"

enum { FEATURE_COUNT = 8 };

static cc_client client;

int main(int argument_count, char **arguments) {
    if (argument_count != 2 || !cc_init_client(&client, arguments[1])) return 2;
    client.timeout_ns = 60000000000;
    float features[FEATURE_COUNT];
    uint64_t request_id;
    int pending_count = 0;
    for (; fread(features, sizeof features, 1, stdin); pending_count++)
        if (cc_submit_request(&client, CC_HANDOFF, features, FEATURE_COUNT, 0, &request_id)) return 1;
    puts("submitted");
    fflush(stdout);
    while (pending_count) {
        struct pollfd descriptor;
        int timeout_ms = cc_prepare_poll(&client, &descriptor);
        poll(&descriptor, 1, timeout_ms);
        for (cc_decision decision; cc_take_decision(&client, &decision); pending_count--)
            printf("[%llu, %s, %.7f, %.7f, %.7f]\n", (unsigned long long)decision.request_id,
                   decision.flags & CC_FLAG_FALLBACK_MODEL ? "true" : "false", decision.probabilities[0],
                   decision.probabilities[1], decision.probabilities[2]);
    }
    return 0;
}
