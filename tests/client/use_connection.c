/* Usage: use_connection SOCKET fork|fill|outcomes. */
#include <stdio.h>
#include <sys/wait.h>

#include "cellcascade.h"

enum { FEATURE_COUNT = 8, ROW_COUNT = 100 };

static cc_client client;
static float features[ROW_COUNT * FEATURE_COUNT];

/* The child makes a call while a request of the parent is pending, and must not get its result. */
static int request_across_fork(void) {
    uint64_t request_id;
    cc_decision decision;
    struct pollfd descriptor;
    int status;
    if (cc_submit_request(&client, CC_HANDOFF, features, FEATURE_COUNT, 0, &request_id)) return 1;
    if (!fork())
        return cc_take_decision(&client, &decision) ||
               cc_request_decision(&client, CC_HANDOFF, features, FEATURE_COUNT, 0, &decision);
    if (wait(&status) < 0 || status) return 1;
    while (!cc_take_decision(&client, &decision)) poll(&descriptor, 1, cc_prepare_poll(&client, &descriptor));
    return decision.error;
}

/* Prints the number of outcomes that were accepted before all buffers were full. */
static int fill_buffers(void) {
    uint8_t labels[ROW_COUNT] = {0};
    int row_count = 0;
    while (!cc_report_outcomes(&client, CC_HANDOFF, features, FEATURE_COUNT, labels, ROW_COUNT)) row_count += ROW_COUNT;
    cc_close_connection(&client);
    printf("%d\n", row_count);
    return !row_count;
}

/* Prints the request ID of a parent and of its child. Each reports one outcome, and then one with an unknown ID. */
static int report_by_id(void) {
    cc_decision decision;
    uint8_t label = 2;
    int status = 0;
    if (cc_request_decision(&client, CC_HANDOFF, features, FEATURE_COUNT, 0, &decision)) return 1;
    if (fork()) wait(&status);
    features[0] = 7;
    if (status || cc_request_decision(&client, CC_HANDOFF, features, FEATURE_COUNT, 0, &decision)) return 1;
    printf("%llu\n", (unsigned long long)decision.request_id);
    uint64_t unknown_id = decision.request_id + 1;
    if (cc_report_outcomes_by_id(&client, &decision.request_id, &label, 1)) return 1;
    if (cc_report_outcomes_by_id(&client, &unknown_id, &label, 1)) return 1;
    if (cc_request_decision(&client, CC_HANDOFF, features, FEATURE_COUNT, 0, &decision)) return 1;
    return client.refused_outcome_count != 1 || !strstr(client.message, "expired");
}

int main(int argument_count, char **arguments) {
    if (argument_count != 3 || !cc_init_client(&client, arguments[1])) return 2;
    client.timeout_ns = INT64_MAX;
    if (!strcmp(arguments[2], "outcomes")) return report_by_id();
    return strcmp(arguments[2], "fork") ? fill_buffers() : request_across_fork();
}
