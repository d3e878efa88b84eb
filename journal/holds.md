# Legal holds
