# A probe and a resume in one round trip
