# A stalled S3 upload stopped the archive, and Object Lock refused all uploads

- **Found by:** an independent tester (model).
- **How it showed:** the archive did not advance for 150 s without a warning; a proxy with Object Lock's rule refused the first manifest.
- **Cause:** socket writes have no timeout, and no upload had a checksum header.
- **Fix:** each attempt has 30 s plus its size at 256 KiB/s, and `Content-MD5`.
- **Test:** `S3StoreTest`. It was not run against AWS.
- **Cost:** an MD5 of each upload.
