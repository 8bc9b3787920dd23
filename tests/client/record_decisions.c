/* Usage: record_decisions SOCKET blocking|polling. Prints each result until standard input closes. */
#include <stdio.h>
#include <stdlib.h>

#include "cellcascade.h"

enum { FEATURE_COUNT = 8, ROW_COUNT = 64, INTERVAL_NS = 1000000 };

static cc_client client;

static void build_row(long row_index, float *features) {
    for (long column = 0; column < FEATURE_COUNT; column++)
        features[column] = (float)((row_index % ROW_COUNT + 1) * (column + 3) * (column + 7) % 67 - 33) / 16;
}

/* The label was set between before_ns and now. */
static void print_result(long row_index, int64_t issued_ns, int64_t before_ns, const cc_decision *decision) {
    printf("%ld %lld %lld %d %d %d %.6f\n", row_index, (long long)(before_ns - issued_ns),
           (long long)(cc_get_time_ns() - issued_ns), decision->error, decision->source, decision->reason,
           (double)decision->probabilities[0]);
}

int main(int argument_count, char **arguments) {
    if (argument_count != 3 || !cc_init_client(&client, arguments[1])) return 2;
    bool is_blocking = !strcmp(arguments[2], "blocking");
    struct pollfd descriptors[2] = {{STDIN_FILENO, POLLIN, 0}, {-1, 0, 0}};
    long row_indices[CC_MAX_PENDING_REQUESTS], row_count = 0, pending_count = 0;
    int64_t issue_times_ns[CC_MAX_PENDING_REQUESTS], next_ns = 0;
    float features[FEATURE_COUNT] = {0};
    uint8_t labels[2] = {1, 200};
    cc_decision decision;
    for (int index = 0; index < 2; index++) cc_report_outcomes(&client, CC_HANDOFF, features, FEATURE_COUNT, &labels[index], 1);
    while (descriptors[0].fd >= 0 || pending_count) {
        int64_t now_ns = cc_get_time_ns();
        if (descriptors[0].fd >= 0 && now_ns >= next_ns) {
            uint64_t request_id = 0;
            build_row(row_count, features);
            memset(&decision, 0, sizeof decision);
            enum cc_error error = is_blocking
                ? cc_request_decision(&client, CC_HANDOFF, features, FEATURE_COUNT, now_ns, &decision)
                : cc_submit_request(&client, CC_HANDOFF, features, FEATURE_COUNT, now_ns, &request_id);
            decision.error = (uint8_t)error;
            if (is_blocking || error) {
                print_result(row_count, now_ns, now_ns, &decision);
            } else {
                row_indices[request_id % CC_MAX_PENDING_REQUESTS] = row_count;
                issue_times_ns[request_id % CC_MAX_PENDING_REQUESTS] = now_ns;
                pending_count++;
            }
            row_count++;
            next_ns = now_ns + INTERVAL_NS;
        }
        poll(descriptors, 2, cc_prepare_poll(&client, &descriptors[1]) ? 1 : 0);
        if (descriptors[0].revents) descriptors[0].fd = -1;
        for (; now_ns = cc_get_time_ns(), cc_take_decision(&client, &decision); pending_count--) {
            size_t index = decision.request_id % CC_MAX_PENDING_REQUESTS;
            print_result(row_indices[index], issue_times_ns[index], now_ns, &decision);
        }
    }
    fprintf(stderr, "%ld %d %s\n", row_count, (int)client.refused_outcome_count, client.message);
    cc_close_connection(&client);
    return 0;
}
