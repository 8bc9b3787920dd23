# A gzip body with several members was refused

Found by a model testing the tower. The tower decoded only the first member, and reported invalid JSON.

**Cause.** It ignored the data after the end of the stream.

**Fix.** It decodes up to 128 members within the same size limit.

**Cost.** Other bytes after the last member are now an error.

**Test.** `test_gzip_body_is_the_content_of_all_its_members`.
